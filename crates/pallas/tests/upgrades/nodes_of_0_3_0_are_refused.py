"""Expected: a phone of 0.3.0 keeps its pending write until it is upgraded, and the status and `check` name it and a
spare of 0.3.0. An upgraded phone says why it does not use a server of 0.3.0.

PALLAS_0_3_0 is the path of the binary of 0.3.0.
"""

import os

from support import FAST_SEAL, Site, check_equal, check_within, upgrade_nodes

with Site(FAST_SEAL) as site:
    current_binary, site.binary = site.binary, os.environ["PALLAS_0_3_0"]
    server, (old_phone, new_phone, *others) = site.start_primary_and_devices(8)
    spare = site.create_server("spare")
    old_phone.save_write("PUT", "visits/saved", {"ward": 1})

    upgrade_nodes(current_binary, new_phone)
    check_within("refusal", True, lambda: "release 0.3" in (new_phone.get_status()["network"]["error"] or ""), 30)

    site.binary = current_binary
    upgrade_nodes(current_binary, server, *others)
    write_id = old_phone.enqueue_write("PUT", "visits/pending", {"ward": 2})
    new_phone.save_write("PUT", "visits/new", {})
    spare.start()
    check_within("refused devices", [old_phone.name], lambda: server.get_status()["releases"]["refused_devices"], 30)
    check_within("other servers", {"spare": "0.3"}, lambda: server.get_status()["releases"]["other_servers"], 60)
    result = site.capture_command("check", "--data-dir", server.data_directory)
    check_equal("check fails", True, result.returncode != 0)
    for text in (f"too old to take part: {old_phone.name}.", "too old to rebuild the site: spare."):
        check_equal(f"check prints {text!r}", True, text in result.stdout)
    check_equal("pending writes of the old phone", 1, old_phone.get_status()["pending_writes"])

    upgrade_nodes(current_binary, old_phone)
    old_phone.wait_until_saved(write_id)
    for key, ward in (("visits/saved", 1), ("visits/pending", 2)):
        check_equal(key, {"ward": ward}, new_phone.read_confirmed(key))

"""Expected: a spare of 0.3.0 lists none of the records that a server of 0.4 has logged about backlogs."""

import os

from local_site import wait_until
from support import FAST_SEAL, Site, check_equal, generate_text, get_state, update_host

OLD_BINARY = os.environ["PALLAS_0_3_0"]

with Site(FAST_SEAL) as site:
    current_binary, site.binary = site.binary, OLD_BINARY
    server, (author, *_) = site.start_primary_and_devices(7)
    phone, spare = site.create_device("phone").start(), site.create_server("spare")
    author.save_write("PUT", "patients/1", {"name": "Amina"})
    server.kill()
    site.binary = server.command[0] = str(current_binary)
    server.start()
    phone.save_write("PUT", "visits/first", {})
    update_host(phone, suspended=True)
    for index in range(20):
        phone.enqueue_write("PUT", f"visits/{index}", {"notes": generate_text(20_000, index)})
    options = ["--data-dir", server.data_directory, "--fleet-dir", site.root / "fleet", "--site", "north"]
    site.run_command("erase", "patients", "1", *options)
    update_host(phone, suspended=False)
    wait_until(lambda: phone.get_status()["outbox_writes"] == 0, "the outbox is empty")

    server.kill()
    spare.start()
    wait_until(lambda: get_state(spare) == "serving", "the spare serves")
    collections = {change["collection"] for change in phone.read_pages("/v1/changes")}
    check_equal("collections of the changes", ["_erasures", "patients", "visits"], sorted(collections))

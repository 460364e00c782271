"""Expected: a write to an erased id that is pending when its device is upgraded from 0.2.0 takes effect exactly if that
device had applied the erasure.

PALLAS_0_2_0 is the path of the binary of 0.2.0.
"""

import os
import time

from support import FAST_SEAL, Site, check_equal, require_equal, update_host, upgrade_nodes

NEW_VALUE = {"name": "Bea"}

with Site(FAST_SEAL) as site:
    current_binary, site.binary = site.binary, os.environ["PALLAS_0_2_0"]
    server, (writer, informed, uninformed, *_others) = site.start_primary_and_devices(9)
    phones = [informed, uninformed]
    for phone in phones:
        writer.save_write("PUT", f"patients/{phone.name}", {"name": "Ana"})
        require_equal("value before the erasure", {"name": "Ana"}, phone.read_confirmed(f"patients/{phone.name}"))
    update_host(uninformed, suspended=True)
    signer = ["--fleet-dir", str(site.root / "fleet"), "--site", "north"]
    for phone in phones:
        site.run_command("erase", "patients", phone.name, *signer, "--data-dir", server.data_directory)
    time.sleep(8)  # The informed phone applies the markers.
    update_host(informed, suspended=True)
    write_ids = [phone.enqueue_write("PUT", f"patients/{phone.name}", NEW_VALUE) for phone in phones]

    upgrade_nodes(current_binary, *site.nodes)

    for phone, write_id, expected in zip(phones, write_ids, (NEW_VALUE, None)):
        phone.wait_until_saved(write_id)
        check_equal(f"{phone.name}: record", expected, writer.read_confirmed(f"patients/{phone.name}"))

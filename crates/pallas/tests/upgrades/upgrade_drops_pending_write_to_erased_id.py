"""Expected: a write to an erased id takes effect if its device had applied the erasure, also if it is still pending
when the device is upgraded from 0.2.0.

PALLAS_PREVIOUS is the path of the binary of 0.2.0. The control device restarts without an upgrade.
"""

import os
import time

from support import FAST_SEAL, Site, check_equal, require_equal, update_host

NEW_VALUE = {"name": "Bea"}

with Site(FAST_SEAL) as site:
    server, (writer, *_others) = site.start_primary_and_devices(7)
    control, upgraded = phones = [site.create_device(name) for name in ("control", "upgraded")]
    signer = ["--fleet-dir", str(site.root / "fleet"), "--site", "north"]
    for phone in phones:
        phone.command[0] = os.environ["PALLAS_PREVIOUS"]
        phone.start()
        writer.save_write("PUT", f"patients/{phone.name}", {"name": "Ana"})
        require_equal("value before the erasure", {"name": "Ana"}, phone.read_confirmed(f"patients/{phone.name}"))
        site.run_command("erase", "patients", phone.name, *signer, "--data-dir", server.data_directory)
    time.sleep(8)  # The phones apply the markers.

    for phone, compare in ((control, require_equal), (upgraded, check_equal)):
        update_host(phone, suspended=True)
        write_id = phone.enqueue_write("PUT", f"patients/{phone.name}", NEW_VALUE)
        phone.kill()
        if phone is upgraded:
            phone.command[0] = str(site.binary)
        phone.start()
        phone.wait_until_saved(write_id)
        print(phone.send_request("GET", f"/v1/writes/{write_id}"))
        compare(f"{phone.name}: record", NEW_VALUE, writer.read_confirmed(f"patients/{phone.name}"))

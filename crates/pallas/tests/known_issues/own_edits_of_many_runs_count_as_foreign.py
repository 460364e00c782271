"""Expected: a write is `overwrote` only if another device has written the record (device-api.md, Conflicts).
Actual: after an upgrade, a device's own edits from 18 runs of 0.3.0 count as another device's.
"""

import os

from support import Site, check_equal, require_equal

OLD_BINARY = os.environ.get("PALLAS_0_3_0", "/work/bin/pallas-0.3.0")

with Site() as site:
    site.start_primary_and_devices(7)
    for run_count, compare in ((16, require_equal), (18, check_equal)):
        key, tablet = f"stock/{run_count}", site.create_device(f"tablet-{run_count}")
        tablet.command[0] = OLD_BINARY
        tablet.start().save_write("PUT", key, {"count": 0})
        tablet.read_confirmed(key)
        for _ in range(run_count):
            tablet.kill()
            tablet.start().save_write("POST", f"{key}/increment", {"count": 1})
        tablet.kill()
        tablet.command[0] = str(site.binary)
        receipt = tablet.start().send_request("PUT", f"/v1/records/{key}?wait=saved", {"count": 0})[1]
        compare(f"outcome after {run_count} runs", "applied", receipt["outcome"])

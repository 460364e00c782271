"""Expected: `pallas check` and the status report a full site only if space is short.
In 0.3.0: with 3 of 7 devices revoked, a site with under 1 kB of history and 340 MB free says "The devices are full" and advises
`pallas erase`, which cannot be undone and cannot help.
"""

import time
from typing import Any

from local_site import Node
from support import FAST_SEAL, Site, check_equal, require_equal

with Site(FAST_SEAL) as site:
    server, devices = site.start_primary_and_devices(7)
    devices[6].save_write("PUT", "patients/p1", {"ward": 1})
    server.wait_until_sealed()

    def revoke_and_get_advice(revoked_devices: list[Node]) -> list[Any]:
        fleet_options = ["--fleet-dir", site.root / "fleet", "--site", "north"]
        for device in revoked_devices:
            site.run_command("revoke", device.name, *fleet_options, "--data-dir", server.data_directory)
        time.sleep(6)
        output = "".join(
            site.capture_command(name, "--data-dir", server.data_directory).stdout for name in ("check", "status")
        )
        return [line.strip() for line in output.splitlines() if "are full" in line]

    require_equal("lines about full devices with 2 revoked", [], revoke_and_get_advice(devices[:2]))
    check_equal("lines about full devices with 3 revoked", [], revoke_and_get_advice(devices[2:3]))

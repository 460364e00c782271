"""Expected: while a spare that is too old runs, `pallas check` fails, provided that one voter has 0.3.
In 0.3.0: a spare of 0.1.0 fails the handshake, so no voter reports it. With every voter on 0.3, `check` prints "Ready: a spare could
rebuild this site now" and exits 0, and `pallas site upgrade` does not list it.
PALLAS_PREVIOUS and PALLAS_0_1_0 are the paths of the binaries of 0.2.0 and 0.1.0.
"""

import os
from pathlib import Path

from local_site import Node
from support import FAST_SEAL, Site, check_within, poll_value, require_equal, wait_until

with Site(FAST_SEAL) as site:
    server, devices = site.start_primary_and_devices(7)
    devices[0].save_write("PUT", "patients/p1", {"ward": 1})

    def get_check_code() -> int:
        return site.capture_command("check", "--data-dir", server.data_directory).returncode

    def start_old_spare(name: str, binary: str | Path) -> Node:
        spare = site.create_server(name)
        spare.command[0] = binary
        return spare.start()

    spare = start_old_spare("spare-0.2", os.environ["PALLAS_PREVIOUS"])
    require_equal("exit code beside a spare of 0.2.0", 1, poll_value(get_check_code, 1, 40))
    spare.process.terminate()
    require_equal("exit code without a spare", 0, poll_value(get_check_code, 0, 30))

    spare = start_old_spare("spare-0.1", os.environ["PALLAS_0_1_0"])
    wait_until(
        lambda: "cannot connect" in str(spare.get_status()["findings"]), "a device tries to connect to the spare", 40
    )
    check_within("exit code beside a spare of 0.1.0", 1, get_check_code, 30)

"""Expected: after a site has continued from a backup, the new devices receive the history, also if the spare restarts
meanwhile.
In 0.3.0: the restarted spare forgets that the order gave up the old devices, and repairs nothing while they have been
absent for under 72 h. `pallas drill` and `pallas check` stay blocked, and ask for the lost devices.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from support import FAST_SEAL, Site, check_equal, kill_nodes, poll_value, require_equal

PHOTO_COUNT, PHOTO_BYTES = 30, 1_000_000


def get_drill_exit_code(site: Site, is_restarted: bool) -> int:
    primary, (author, *_others) = site.start_primary_and_devices(7)
    for index in range(PHOTO_COUNT):
        author.save_write("PUT", f"patients/p{index}/attachments/photo", random.Random(index).randbytes(PHOTO_BYTES))
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    backup_directory = site.root / "backup"
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", backup_directory)
    kill_nodes(*site.nodes)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(backup_directory)]
    spare.start()
    device, *_ = site.start_devices(7, "new")
    time.sleep(4)
    require_equal("error of the forced recovery", None, site.force_recovery(spare, 35))
    if is_restarted:
        spare.kill()
        spare.start()
    device.save_write("PUT", "patients/new", {"name": "Ana"})
    return poll_value(lambda: site.capture_command("drill", "--data-dir", spare.data_directory).returncode, 0, 85)


with Site(FAST_SEAL) as control_site, Site(FAST_SEAL) as site, ThreadPoolExecutor() as executor:
    control, result = executor.map(get_drill_exit_code, [control_site, site], [False, True])
    require_equal("exit code of a drill without a restart", 0, control)
    check_equal("exit code of a drill after a restart", 0, result)

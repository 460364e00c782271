"""Expected: a backup drops erased values at its next update.
Actual: a salvage leaves the other branch's batches in the batch log. A backup of the stopped server follows their chain,
so its `last_batch` is too high. No later state supersedes it, and it keeps erased values without a warning.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import FAST_SEAL, Site, check_equal, kill_nodes, require_equal, wait_until


def has_erased_value(site: Site, is_stopped: bool) -> bool:
    """Return whether the updated backup has an erased value. `is_stopped` applies to the server at the first backup."""
    primary, (author, *_others) = site.start_primary_and_devices(7)
    author.save_write("PUT", "patients/1", {"name": "Amina"})
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "older")
    for index in range(200):
        author.save_write("PUT", f"visits/{index}", {})
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "newer")
    kill_nodes(*site.nodes)

    site.server_options = FAST_SEAL
    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(site.root / "older")]
    spare.start()
    device, *_ = site.start_devices(7, "new")
    time.sleep(4)
    require_equal("error of the forced recovery", None, site.force_recovery(spare, 35))
    device.save_write("PUT", "patients/2", {})
    spare.kill()
    spare.command[-1] = str(site.root / "newer")
    spare.start()
    wait_until(lambda: device.read_confirmed("visits/199") == {}, "the newer backup is salvaged", 90)
    time.sleep(0.5)  # The server's status may lag behind the read.
    spare.wait_until_sealed()
    time.sleep(3)

    backup = site.root / "backup"
    update_command = ["backup", "--data-dir", spare.data_directory, "--output", backup]
    if is_stopped:
        spare.kill()
    site.run_command(*update_command)
    spare.kill()
    del spare.command[-2:]
    spare.start()
    device.save_write("PUT", "patients/3", {})
    options = ["--fleet-dir", site.root / "fleet", "--site", "north", "--data-dir", spare.data_directory]
    site.run_command("erase", "patients", "1", *options)
    wait_until(lambda: device.read_pages("/v1/records/_erasures")[0]["value"]["is_complete"], "the erasure is complete")
    time.sleep(4)
    site.run_command(*update_command)

    # An export reads only the newest state, so this leaves the oldest one.
    for path in sorted((backup / "values").iterdir())[1:]:
        path.unlink()
    options = ["--offline", "--allow-incomplete", "--credential", site.get_credential(spare), "--data-dir", backup]
    export = site.capture_command("export", *options)
    require_equal("the export has patients", True, "patients" in export.stdout)
    return "Amina" in export.stdout


with Site() as control_site, Site() as test_site, ThreadPoolExecutor() as executor:
    control, result = executor.map(has_erased_value, [control_site, test_site], [False, True])
    require_equal("erased value after a backup of the running server", False, control)
    check_equal("erased value after a backup of the stopped server", False, result)

"""Expected: the salvage of a newer backup gives an unchanged record its last saved value, also if the server restarts
meanwhile.
In 0.3.0: the unsealed batches are salvaged 30 s after the sealed writes. A restart in between makes the server forget
which entries it has salvaged, so they count as rivals, and the newer writes get the outcome `conflict`.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from support import Site, check_equal, kill_nodes, poll_value, require_equal, wait_until

SEALED_VALUE, LAST_VALUE = {"dose": 10}, {"dose": 20}


def read_salvaged_record(site: Site, is_restarted: bool) -> dict[str, Any]:
    primary, (first_author, second_author, *_others) = site.start_primary_and_devices(7)
    first_author.save_write("PUT", "notes/first", {"number": 1})
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "older")
    # A new epoch has an extent of its own, which the loss report does not list.
    primary.kill()
    primary.start()
    first_author.save_write("PUT", "patients/p1", SEALED_VALUE)
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    second_author.save_write("PUT", "patients/p1", LAST_VALUE)
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "newer")
    kill_nodes(*site.nodes)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(site.root / "older")]
    spare.start()
    reader, *_ = site.start_devices(7, "new")
    time.sleep(4)
    require_equal("error of the forced recovery", None, site.force_recovery(spare, 35))
    spare.kill()
    spare.command[-1] = str(site.root / "newer")
    spare.start()
    wait_until(lambda: any(branch["is_salvaged"] for branch in spare.get_status()["branches"]), "the fork is salvaged")
    if is_restarted:
        spare.kill()
        spare.start()
    return poll_value(lambda: reader.read_confirmed("patients/p1"), LAST_VALUE, 50)


with (
    Site(["--seal-interval", "5s"]) as control_site,
    Site(["--seal-interval", "5s"]) as site,
    ThreadPoolExecutor() as executor,
):
    control, result = executor.map(read_salvaged_record, [control_site, site], [False, True])
    require_equal("record without a restart", LAST_VALUE, control)
    check_equal("record after a restart", LAST_VALUE, result)

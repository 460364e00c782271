"""Expected: when the old devices return to a site that has continued from an older backup, each record that nobody has
changed since gets its last saved value (REC-7, REC-8; rule F4 admits sealed writes before batches).
In 0.3.0: that holds only if they return right after the recovery. Otherwise the unsealed batches are replayed apart
from the sealed writes before them, so the two count as rivals. The newer writes get the outcome `conflict`, and
confirmed reads return outdated values.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from support import SEVEN_VOTERS, Site, check_equal, kill_nodes, poll_value, require_equal, start_nodes

SERVER_OPTIONS = ["--seal-interval", "8s", *SEVEN_VOTERS]
EXPECTED = {"stock/ors": {"count": 490}, "patients/p1": {"dose": 20}}


def read_salvaged_records(site: Site, return_delay: int) -> dict[str, Any]:
    primary, tablets = site.start_primary_and_devices(7)
    time.sleep(4)  # The tablets become the voters and the ensemble.
    first_author, second_author = site.start_devices(2, "phone")
    first_author.save_write("PUT", "stock/ors", {"count": 100})
    backup_directory = site.root / "backup"
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", backup_directory)
    first_author.save_write("PUT", "stock/ors", {"count": 500})
    first_author.save_write("PUT", "patients/p1", {"dose": 10})
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    time.sleep(2)  # The tablets release the sealed batches.
    second_author.save_write("POST", "stock/ors/increment", {"count": -10})
    second_author.save_write("PATCH", "patients/p1", {"dose": 20})
    kill_nodes(*site.nodes)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(backup_directory)]
    spare.start()
    reader, *_ = site.start_devices(7, "new")
    time.sleep(4)
    require_equal("error of the forced recovery", None, site.force_recovery(spare, 35))
    time.sleep(return_delay)
    start_nodes(*tablets)
    return poll_value(lambda: {key: reader.read_confirmed(key) for key in EXPECTED}, EXPECTED, 45)


with Site(SERVER_OPTIONS) as control_site, Site(SERVER_OPTIONS) as site, ThreadPoolExecutor() as executor:
    control, result = executor.map(read_salvaged_records, [control_site, site], [0, 35])
    require_equal("records if the tablets return at once", EXPECTED, control)
    check_equal("records if the tablets return after 35 s", EXPECTED, result)

"""Expected: no two orders share a generation, so no two servers accept writes in one epoch, and the writes of a fork
are salvaged when its devices return. That also holds after the fleet directory is restored from its backup.
In 0.3.0: the generation is the lowest that the directory has no file for, so the restored one signs it again. Both spares serve
the same epoch. The first group's saved writes never enter the log, its devices stay offline, and the server's findings are all ok.
"""

import shutil

from local_site import Node
from support import (
    FAST_SEAL,
    Site,
    check_equal,
    check_within,
    count_readable,
    kill_nodes,
    poll_value,
    require_equal,
    save_records,
    start_nodes,
    try_save,
)

FIRST_RECORDS = {f"patients/first-{index}": {"number": index} for index in range(5)}


def create_and_rejoin_fork(site: Site, restores_fleet_directory: bool) -> tuple[set[int], Node, Node]:
    """Recover each half of the devices under its own order. Return both epochs, and a device of each half."""
    server, devices = site.start_primary_and_devices(14)
    devices[0].save_write("PUT", "patients/p1", {"ward": 1})
    server.wait_until_sealed()
    poll_value(lambda: len(server.get_status()["voters"]) >= 13, True, 10)
    first_spare, second_spare = site.create_server("spare-1"), site.create_server("spare-2")
    backup = shutil.copytree(site.root / "fleet", site.root / "fleet-backup")

    kill_nodes(server, *devices[7:])
    require_equal("state of the first spare", "serving", site.recover_server(first_spare.start()))
    save_records(devices[0], FIRST_RECORDS)
    first_spare.wait_until_sealed()
    first_epoch = first_spare.get_status()["epoch"]
    kill_nodes(first_spare, *devices[:7])

    if restores_fleet_directory:
        shutil.rmtree(site.root / "fleet")
        backup.rename(site.root / "fleet")
    start_nodes(*devices[7:])
    require_equal("state of the second spare", "serving", site.recover_server(second_spare.start()))
    devices[7].save_write("PUT", "patients/second", {"ward": 2})
    second_epoch = second_spare.get_status()["epoch"]
    start_nodes(*devices[:7])
    return {first_epoch, second_epoch}, devices[0], devices[7]


with Site(FAST_SEAL) as site:
    epochs, _, reader = create_and_rejoin_fork(site, restores_fleet_directory=False)
    require_equal("salvaged records", 5, poll_value(lambda: count_readable(reader, FIRST_RECORDS), 5, 30))
    check_equal("distinct epochs with the original directory", 2, len(epochs))

with Site(FAST_SEAL) as site:
    epochs, returned, reader = create_and_rejoin_fork(site, restores_fleet_directory=True)
    check_within("salvaged records with the restored directory", 5, lambda: count_readable(reader, FIRST_RECORDS), 30)
    check_equal("distinct epochs with the restored directory", 2, len(epochs))
    check_equal("write of a returned device", "saved", try_save(returned, "patients/p2", {}, 10))

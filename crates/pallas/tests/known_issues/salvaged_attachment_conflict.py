"""Expected: a saved attachment can be downloaded after its salvage, if nobody has changed its record since the backup
from which the site has continued.
In 0.3.0: it gets the outcome `conflict` if an earlier attachment of that name is hidden, because its record is deleted
or `erase --deleted-attachments` has removed it. The record then has no photo, or the one that was replaced.
"""

import time
from typing import Any

from local_site import Node
from support import FAST_SEAL, Site, check_equal, kill_nodes, poll_value, require_equal

OLD_PHOTO, NEW_PHOTO = bytes(100), bytes(200)
VALUE = {"name": "Ana"}


def list_photo_sizes(device: Node, record_id: str) -> list[Any]:
    return [attachment["size"] for attachment in device.read_pages(f"/v1/records/patients/{record_id}/attachments")]


with Site(FAST_SEAL) as site:
    primary, (author, *_others) = site.start_primary_and_devices(7)
    for record_id in ("control", "freed", "deleted"):
        author.save_write("PUT", f"patients/{record_id}", VALUE)
        author.save_write("PUT", f"patients/{record_id}/attachments/photo", OLD_PHOTO)
    author.save_write("DELETE", "patients/freed")
    signer = ["--fleet-dir", site.root / "fleet", "--site", "north"]
    site.run_command(
        "erase", "--deleted-attachments", "--older-than", "0s", *signer, "--data-dir", primary.data_directory
    )
    author.save_write("DELETE", "patients/deleted")
    backup_directory = site.root / "backup"
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", backup_directory)

    author.save_write("PUT", "patients/freed", VALUE)
    for record_id in ("control", "freed", "deleted"):
        author.save_write("PUT", f"patients/{record_id}/attachments/photo", NEW_PHOTO)
    author.save_write("PUT", "patients/deleted", VALUE)
    for record_id in ("freed", "deleted"):
        require_equal(
            f"photo sizes of {record_id} before the loss", [len(NEW_PHOTO)], list_photo_sizes(author, record_id)
        )
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    kill_nodes(*site.nodes)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(backup_directory)]
    spare.start()
    reader, *_ = site.start_devices(7, "new")
    time.sleep(4)
    require_equal("error of the forced recovery", None, site.force_recovery(spare, 35))
    spare.kill()
    spare.command[-1] = str(primary.data_directory)
    spare.start()
    require_equal(
        "last salvaged write", VALUE, poll_value(lambda: reader.read_confirmed("patients/deleted"), VALUE, 60)
    )
    require_equal(
        "photo sizes of a record that was never deleted", [len(NEW_PHOTO)], list_photo_sizes(reader, "control")
    )
    check_equal(
        "photo sizes of the record whose old photo was erased", [len(NEW_PHOTO)], list_photo_sizes(reader, "freed")
    )
    check_equal(
        "photo sizes of the record that got its photo first", [len(NEW_PHOTO)], list_photo_sizes(reader, "deleted")
    )

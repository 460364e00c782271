"""Expected: the salvage of a stripe that was given up leaves attachments as the history showed them. Those of a
deleted record are not listed, and one that was saved after its record's deletion is.
In 0.3.0: salvaged entries get new positions, which decide that. A deleted patient's photo is listed again, and a
salvaged deletion hides a photo that was saved after it.
"""

import time
from typing import Any

from local_site import Node
from support import Site, check_equal, generate_text, get_state, kill_nodes, poll_value, require_equal, start_nodes

EXPECTED_COUNTS = {"control": 1, "deleted": 0, "returning": 1}


def seal_writes(server: Node) -> None:
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    server.wait_until_sealed()


def count_attachments(device: Node) -> dict[str, Any]:
    return {key: len(device.read_pages(f"/v1/records/patients/{key}/attachments")) for key in EXPECTED_COUNTS}


with Site(["--seal-interval", "4s", "--merge-policy", "time-ordered"]) as site:
    primary, old_devices = site.start_primary_and_devices(7)
    author, backup_directory = old_devices[0], site.root / "backup"
    time.sleep(4)  # A change of the ensemble would seal the writes separately.
    for record_id in EXPECTED_COUNTS:
        author.save_write("PUT", f"patients/{record_id}", {"notes": generate_text(10_000, record_id)})
    for record_id in ("control", "deleted"):
        author.save_write("PUT", f"patients/{record_id}/attachments/photo", b"photo")
    author.save_write("DELETE", "patients/returning")
    seal_writes(primary)
    author.save_write("DELETE", "patients/deleted")
    author.save_write("PUT", "patients/returning/attachments/photo", b"photo")
    seal_writes(primary)
    require_equal("attachments before the loss", EXPECTED_COUNTS, count_attachments(old_devices[1]))
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", backup_directory)
    kill_nodes(*site.nodes)
    max((backup_directory / "stripes").iterdir(), key=lambda path: path.stat().st_size).unlink()

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(backup_directory)]
    spare.start()
    reader, *_ = site.start_devices(7, "new")
    deadline = time.monotonic() + 55
    while poll_value(lambda: get_state(spare), "serving", 3) != "serving" and time.monotonic() < deadline:
        site.force_recovery(spare, timeout=8)
    require_equal("state of the spare after the forced recovery", "serving", get_state(spare))
    start_nodes(*old_devices[1:])
    is_salvaged = poll_value(lambda: all(branch["is_salvaged"] for branch in spare.get_status()["branches"]), True, 40)
    require_equal("the stripe is salvaged", True, is_salvaged)
    counts = count_attachments(reader)
    require_equal("attachments of a record that was never deleted", 1, counts["control"])
    check_equal("attachments of the deleted record", 0, counts["deleted"])
    check_equal("attachments that were saved after the deletion", 1, counts["returning"])

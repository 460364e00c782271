"""A record that was knowingly created after an erasure stays with its edits, also if an outbox returns first."""

import time

from support import FAST_SEAL, Site, check_equal, kill_nodes, poll_value, require_equal

ERASED_VALUE = {"name": "Ana"}
SAVED_IDS = ["control", "patched", "deleted"]
RECORD_IDS = [*SAVED_IDS, "offline-control", "offline"]

with Site(FAST_SEAL) as site:
    primary, (author, other, *_) = site.start_primary_and_devices(7)
    for record_id in RECORD_IDS:
        other.save_write("PUT", f"patients/{record_id}", ERASED_VALUE)
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "backup")
    signer = ["--fleet-dir", site.root / "fleet", "--site", "north"]
    for record_id in RECORD_IDS:
        site.run_command("erase", "patients", record_id, *signer, "--data-dir", primary.data_directory)
    for record_id in SAVED_IDS:
        require_equal(f"erased record {record_id}", None, other.read_confirmed(f"patients/{record_id}"))
        other.wait_until_saved(other.enqueue_write("PUT", f"patients/{record_id}?if_version=0", {"name": "Ben"}))
    other.save_write("PUT", "notes/last", {"number": 1})
    for record_id in RECORD_IDS:
        author.read_confirmed(f"patients/{record_id}")
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    kill_nodes(*(node for node in site.nodes if node is not author))
    author.enqueue_write("PUT", "patients/offline-control", {"name": "Ben"})
    author.enqueue_write("PUT", "patients/offline?if_version=0", {"name": "Ben"})
    for record_id in ("patched", "offline-control", "offline"):
        author.enqueue_write("PATCH", f"patients/{record_id}", {"allergy": "penicillin"})
    author.enqueue_write("DELETE", "patients/deleted")
    last_write_id = author.enqueue_write("PUT", "notes/outbox", {})
    author.kill()

    spare, doctor = site.continue_from_backup(site.root / "backup")
    author.start()
    author.wait_until_saved(last_write_id)
    spare.kill()
    spare.command[-1] = str(primary.data_directory)
    spare.start()
    last_value = poll_value(lambda: doctor.read_confirmed("notes/last"), {"number": 1}, 120)
    require_equal("salvaged last write", {"number": 1}, last_value)
    check_code = poll_value(lambda: site.capture_command("check", "--data-dir", spare.data_directory).returncode, 0, 60)
    require_equal("exit code of check", 0, check_code)

    edited_value = {"name": "Ben", "allergy": "penicillin"}
    expected_values = {
        "control": {"name": "Ben"},
        "patched": edited_value,
        "deleted": None,
        "offline-control": edited_value,
        "offline": edited_value,
    }
    values = poll_value(
        lambda: {record_id: doctor.read_confirmed(f"patients/{record_id}") for record_id in RECORD_IDS},
        expected_values,
        120,
    )
    check_equal("records", expected_values, values)

    def list_conflicting_ids() -> list[str]:
        """List the records of the retried writes that still have a conflict."""
        return [item["id"] for item in doctor.read_pages("/v1/conflicts") if item["id"] in ("patched", "offline")]

    check_equal("conflicts of the retried writes", [], poll_value(list_conflicting_ids, [], 120))

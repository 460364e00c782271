"""Expected: a record that was knowingly created after an erasure stays, with its later edits, also if an outbox returns first.
Actual: if the outbox has a patch of the new record, the salvage deletes that record, and the patch is in no conflict. If
the outbox has its deletion, the record returns, and the deletion is in no conflict.
"""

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

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(site.root / "backup")]
    spare.start()
    doctor, *_ = site.start_devices(7, "new")
    require_equal("state of the spare", "serving", site.recover_server(spare))
    author.start()
    author.wait_until_saved(last_write_id)
    spare.kill()
    spare.command[-1] = str(primary.data_directory)
    spare.start()
    last_value = poll_value(lambda: doctor.read_confirmed("notes/last"), {"number": 1}, 120)
    require_equal("salvaged last write", {"number": 1}, last_value)
    check_code = poll_value(lambda: site.capture_command("check", "--data-dir", spare.data_directory).returncode, 0, 60)
    require_equal("exit code of check", 0, check_code)
    time.sleep(3)

    values = {record_id: doctor.read_confirmed(f"patients/{record_id}") for record_id in RECORD_IDS}
    print("values:", values)
    print(
        "conflicts:", [(item["id"], item["outcome"], item.get("value")) for item in doctor.read_pages("/v1/conflicts")]
    )
    expected = {"name": "Ben", "allergy": "penicillin"}
    require_equal("saved record without a pending write", {"name": "Ben"}, values["control"])
    check_equal("pending put and patch", expected, values["offline-control"])
    check_equal("saved record with a pending patch exists", True, values["patched"] is not None)
    check_equal("saved record with a pending patch", expected, values["patched"])
    check_equal("pending put with if_version=0 and patch", expected, values["offline"])
    check_equal("saved record with a pending deletion", None, values["deleted"])

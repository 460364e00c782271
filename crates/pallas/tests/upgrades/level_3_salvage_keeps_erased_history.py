"""Once an erasure is salvaged, no read returns the erased value, also if release 0.3.0 logged it.

PALLAS_0_3_0 names the old program.
"""

import json
import os
import time
from pathlib import Path

from support import FAST_SEAL, Site, check_equal, kill_nodes, poll_value, require_equal, upgrade_nodes

ERASED_TEXT = "erased-diagnosis"
CONTROL_IDS, RECORD_IDS = ["no-outbox-write"], ["creation"]

with Site(FAST_SEAL) as site:
    new_program, site.binary = site.binary, Path(os.environ["PALLAS_0_3_0"])
    primary, (author, other, *_) = site.start_primary_and_devices(7)
    for record_id in CONTROL_IDS + RECORD_IDS:
        other.save_write("PUT", f"patients/{record_id}", {"name": "Ana", "diagnosis": ERASED_TEXT})
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "backup")
    signer = ["--fleet-dir", site.root / "fleet", "--site", "north"]
    for record_id in CONTROL_IDS + RECORD_IDS:
        site.run_command("erase", "patients", record_id, *signer, "--data-dir", primary.data_directory)
    other.save_write("PUT", "notes/last", {"number": 1})
    author.read_confirmed("notes/last")
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    kill_nodes(*(node for node in site.nodes if node is not author))
    author.enqueue_write("PUT", "patients/creation?if_version=0", {"name": "Ben"})
    last_write_id = author.enqueue_write("PUT", "notes/outbox", {})
    author.kill()

    site.binary = new_program
    spare, doctor = site.continue_from_backup(site.root / "backup")
    upgrade_nodes(new_program, author)
    author.wait_until_saved(last_write_id)
    spare.kill()
    spare.command[-1] = str(primary.data_directory)
    spare.start()
    last_value = poll_value(lambda: doctor.read_confirmed("notes/last"), {"number": 1}, 120)
    require_equal("salvaged last write", {"number": 1}, last_value)
    check_code = poll_value(
        lambda: site.capture_command("check", "--data-dir", spare.data_directory).returncode, 0, 120
    )
    require_equal("exit code of check", 0, check_code)
    time.sleep(3)

    def list_erased_reads(record_id: str) -> list[str]:
        """Name the reads of `record_id` that return ERASED_TEXT."""
        reads = {
            "record": doctor.read_confirmed(f"patients/{record_id}"),
            "history": doctor.read_pages(f"/v1/records/patients/{record_id}/history"),
            "conflicts": [item for item in doctor.read_pages("/v1/conflicts") if item["id"] == record_id],
        }
        return [name for name, result in reads.items() if ERASED_TEXT in json.dumps(result)]

    for record_id in CONTROL_IDS:
        require_equal(f"reads of {record_id} with the erased value", [], list_erased_reads(record_id))
    for record_id in RECORD_IDS:
        check_equal(f"reads of {record_id} with the erased value", [], list_erased_reads(record_id))

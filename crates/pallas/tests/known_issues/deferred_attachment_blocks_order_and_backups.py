"""Expected: a forced recovery can give up a stripe whose holders are gone for good, and backups then resume.
Actual: with `--defer-attachments`, one lost stripe of a photo blocks every backup, and `restore request` answers that
the site "needs no forced recovery".

SKIP_DEFERRAL=1 is the control.
"""

import os
import random
import time

from support import FAST_SEAL, Site, check_within, flip_bit, get_last_line, kill_nodes, require_equal

with Site(FAST_SEAL) as site:
    primary, (author, *_) = site.start_primary_and_devices(7)
    author.save_write("PUT", "patients/1", {})
    for index in range(3):
        author.save_write("PUT", f"patients/1/attachments/{index}", random.Random(index).randbytes(250_000))
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "seed")
    kill_nodes(*site.nodes)
    flip_bit(max((site.root / "seed" / "stripes").iterdir(), key=lambda path: path.stat().st_size), 5000)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(site.root / "seed")]
    if not os.environ.get("SKIP_DEFERRAL"):
        spare.command.append("--defer-attachments")
    spare.start()
    writer, *_ = site.start_devices(7, "new")
    require_equal("state of the spare", "serving", site.recover_server(spare))
    writer.save_write("PUT", "patients/2", {})
    time.sleep(35)  # A spare reports missing stripes after 30 s.
    print("another round of the forced recovery:", site.force_recovery(spare, 60))
    arguments = ["backup", "--data-dir", str(spare.data_directory), "--output", str(site.root / "backup")]

    def get_backup_error() -> str | None:
        result = site.capture_command(*arguments)
        return get_last_line(result.stderr) if result.returncode else None

    check_within("error of a backup", None, get_backup_error, 40)

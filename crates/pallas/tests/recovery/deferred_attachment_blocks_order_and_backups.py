"""With `--defer-attachments`, an order gives up a photo's lost stripe while the site serves, and backups resume."""

import random

from local_site import wait_until
from support import FAST_SEAL, Site, check_equal, check_within, flip_bit, get_last_line, kill_nodes

with Site(FAST_SEAL) as site:
    primary, (author, *_) = site.start_primary_and_devices(7)
    author.save_write("PUT", "patients/1", {})
    for index in range(3):
        author.save_write("PUT", f"patients/1/attachments/{index}", random.Random(index).randbytes(250_000))
    wait_until(lambda: author.get_status()["outbox_writes"] == 0, "the photos are sealed")
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "seed")
    kill_nodes(*site.nodes)
    flip_bit(max((site.root / "seed" / "stripes").iterdir(), key=lambda path: path.stat().st_size), 5000)

    spare, writer = site.continue_from_backup(site.root / "seed", "--defer-attachments")
    request, order, server = site.root / "request", site.root / "order", ["--data-dir", str(spare.data_directory)]
    wait_until(
        lambda: site.capture_command("restore", "request", *server, "--output", request).returncode == 0,
        "the serving spare requests an order",
    )
    site.run_command("restore", "sign", request, "--fleet-dir", site.root / "fleet", "--output", order, "--accept-loss")
    writer.save_write("PUT", "patients/sealed", {})
    wait_until(lambda: writer.get_status()["outbox_writes"] == 0, "a write after the request is sealed")
    writer.save_write("PUT", "patients/unsealed", {})
    site.run_command("restore", "force", order, *server)
    writer.save_write("PUT", "patients/later", {})
    export = site.capture_command("export", *server)
    check_equal("warnings of lost attachments", 1, export.stderr.count("has lost bytes of the attachment"))
    missing_keys = [key for key in ("1", "sealed", "unsealed", "later") if f'"{key}"' not in export.stdout]
    check_equal("missing records", [], missing_keys)
    arguments = ["backup", "--data-dir", str(spare.data_directory), "--output", str(site.root / "backup")]

    def get_backup_error() -> str | None:
        result = site.capture_command(*arguments)
        return get_last_line(result.stderr) if result.returncode else None

    check_within("error of a backup", None, get_backup_error, 40)

"""`pallas check` does not pass while the intact writes of a seed wait behind a missing stripe."""

import time
from pathlib import Path

from local_site import Node
from support import FAST_SEAL, Site, check_equal, kill_nodes, poll_value


def delete_middle_stripe(site: Site, server: Node, backup_directory: Path) -> None:
    """Delete the stripe without which the backup lacks only the record notes/middle."""
    options = ["--offline", "--allow-incomplete", "--credential", site.get_credential(server)]
    for path in sorted((backup_directory / "stripes").iterdir()):
        contents = path.read_bytes()
        path.unlink()
        export = site.capture_command("export", *options, "--data-dir", backup_directory).stdout
        if '"middle"' not in export and '"first"' in export and '"last"' in export:
            return
        path.write_bytes(contents)
    raise AssertionError("no stripe holds only notes/middle")


with Site(FAST_SEAL) as site:
    primary, (author, *_) = site.start_primary_and_devices(7)
    for record_id in ("first", "middle", "last"):
        author.save_write("PUT", f"notes/{record_id}", {})
        time.sleep(0.5)  # The server's status may lag behind the receipt.
        primary.wait_until_sealed()
        if record_id != "middle":
            site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / record_id)
    kill_nodes(*site.nodes)
    delete_middle_stripe(site, primary, site.root / "last")

    spare, reader = site.continue_from_backup(site.root / "first")
    spare.kill()
    spare.command[-1] = str(site.root / "last")
    spare.start()
    reader.save_write("PUT", "notes/restart", {})
    check_code = poll_value(lambda: site.capture_command("check", "--data-dir", spare.data_directory).returncode, 0, 60)
    print("branches:", spare.get_status()["branches"])
    is_salvaged = reader.read_confirmed("notes/last") is not None
    check_equal("check passes without the intact last write of the seed", False, check_code == 0 and not is_salvaged)

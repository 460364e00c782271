"""A history is imported only into a closed branch, whose lost stripes then list their writes and repeat no increment."""

import time

from support import (
    FAST_SEAL,
    Site,
    check_equal,
    flip_bit,
    generate_text,
    kill_nodes,
    list_conflict_ids,
    poll_value,
    require_equal,
    start_nodes,
)

PADDING = {"text": generate_text(20_000, 1)}

with Site(FAST_SEAL) as site:
    primary, old_devices = site.start_primary_and_devices(7)
    author, history_path, backup = old_devices[0], site.root / "history.ndjson", site.root / "backup"
    author.save_write("PUT", "stock/gauze", {"count": 100})
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    author.enqueue_write("POST", "stock/gauze/increment", {"count": -30})
    author.save_write("PUT", "notes/large", PADDING)
    time.sleep(0.5)
    primary.wait_until_sealed()
    site.run_command("export", "--data-dir", primary.data_directory, "--history", "--output", history_path)
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", backup)
    time.sleep(2)
    kill_nodes(*site.nodes)
    flip_bit(max((backup / "stripes").iterdir(), key=lambda path: path.stat().st_size), 100)

    spare, reader = site.continue_from_backup(backup)
    require_equal("stock without the stripe", {"count": 100}, reader.read_confirmed("stock/gauze"))
    refusal = site.capture_command("import", "--data-dir", spare.data_directory, history_path)
    require_equal(
        "the import names `restore close`", (1, True), (refusal.returncode, "restore close" in refusal.stderr)
    )
    close_command = ["restore", "close", "--data-dir", spare.data_directory]
    require_equal("exit code of close", 0, poll_value(lambda: site.capture_command(*close_command).returncode, 0, 90))
    site.run_command("import", "--data-dir", spare.data_directory, history_path)
    require_equal("stock after the import", {"count": 70}, reader.read_confirmed("stock/gauze"))
    start_nodes(*old_devices[1:])  # The author stays absent, so no outbox has the increment.
    require_equal("the increment is listed", True, poll_value(lambda: "gauze" in list_conflict_ids(reader), True, 90))
    check_code = poll_value(lambda: site.capture_command("check", "--data-dir", spare.data_directory).returncode, 0, 90)
    require_equal("exit code of check", 0, check_code)

    check_equal("stock after the salvage", {"count": 70}, reader.read_confirmed("stock/gauze"))

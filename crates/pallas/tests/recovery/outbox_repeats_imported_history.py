"""An export is imported only into a closed branch, whose outboxes then list their writes and repeat no increment."""

from support import Site, check_equal, kill_nodes, list_conflict_ids, poll_value, require_equal

with Site() as site:
    primary, (author, *_) = site.start_primary_and_devices(7)
    history_path = site.root / "history.ndjson"
    author.save_write("PUT", "stock/gauze", {"count": 100})
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "backup")
    author.save_write("POST", "stock/gauze/increment", {"count": -30})
    site.run_command("export", "--data-dir", primary.data_directory, "--history", "--output", history_path)
    record_paths = [site.root / "records.ndjson", site.root / "records.csv"]
    for path in record_paths:
        site.run_command("export", "--data-dir", primary.data_directory, "--collection", "stock", "--output", path)
    author.save_write("PUT", "notes/last", {"number": 1})
    kill_nodes(*site.nodes)

    spare, reader = site.continue_from_backup(site.root / "backup")
    for path in (history_path, *record_paths):
        refusal = site.capture_command("import", "--data-dir", spare.data_directory, "--overwrite", path)
        result = (refusal.returncode, "restore close" in refusal.stderr)
        require_equal(f"the import of {path.name} names `restore close`", (1, True), result)
    site.run_command("import", "--data-dir", spare.data_directory, site.write_file("prices.csv", "id,price\ngauze,3\n"))
    close_command = ["restore", "close", "--data-dir", spare.data_directory]
    require_equal("exit code of close", 0, poll_value(lambda: site.capture_command(*close_command).returncode, 0, 90))
    site.run_command("import", "--data-dir", spare.data_directory, history_path)
    require_equal("stock after the import", {"count": 70}, reader.read_confirmed("stock/gauze"))

    author.start()
    is_listed = poll_value(lambda: "last" in list_conflict_ids(reader), True, 90)
    require_equal("the last write of the outbox is listed", True, is_listed)
    check_equal("stock after the author's return", {"count": 70}, reader.read_confirmed("stock/gauze"))

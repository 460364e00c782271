"""Expected: after a forced recovery, a saved write counts once, whether an imported history or its outbox restores it.
Actual: if the write was not sealed, a device that returns after the import applies its increment again.
"""

from support import Site, check_equal, kill_nodes, poll_value, require_equal

with Site() as site:
    primary, (author, *_) = site.start_primary_and_devices(7)
    history_path = site.root / "history.ndjson"
    author.save_write("PUT", "stock/gauze", {"count": 100})
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "backup")
    author.save_write("POST", "stock/gauze/increment", {"count": -30})
    site.run_command("export", "--data-dir", primary.data_directory, "--history", "--output", history_path)
    author.save_write("PUT", "notes/last", {"number": 1})
    kill_nodes(*site.nodes)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(site.root / "backup")]
    spare.start()
    reader, *_ = site.start_devices(7, "new")
    require_equal("state of the spare", "serving", site.recover_server(spare))
    site.run_command("import", "--data-dir", spare.data_directory, history_path)
    require_equal("stock after the import", {"count": 70}, reader.read_confirmed("stock/gauze"))

    author.start()
    last_value = poll_value(lambda: reader.read_confirmed("notes/last"), {"number": 1}, 90)
    require_equal("last write of the outbox", {"number": 1}, last_value)
    check_equal("stock after the author's return", {"count": 70}, reader.read_confirmed("stock/gauze"))

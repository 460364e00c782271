"""An unsealed deletion that has hidden an unseen photo stays listed through its salvage and an adoption."""

from support import Site, check_equal, kill_nodes, list_conflict_ids, poll_value, require_equal, start_nodes

RECORD_IDS = ["shared", "salvaged"]

with Site() as site:
    primary, (author, photographer, *others) = site.start_primary_and_devices(7)
    for record_id in RECORD_IDS:
        author.save_write("PUT", f"patients/{record_id}", {})
        photographer.save_write("PUT", f"patients/{record_id}/attachments/photo", b"{}")
        if record_id == "shared":
            site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "backup")
    for record_id in RECORD_IDS:
        author.save_write("DELETE", f"patients/{record_id}")
    require_equal("conflicts of the branch", RECORD_IDS, list_conflict_ids(author))
    kill_nodes(*site.nodes)

    spare, reader = site.continue_from_backup(site.root / "backup")
    start_nodes(*others)
    require_equal("conflicts of the salvage", RECORD_IDS, poll_value(lambda: list_conflict_ids(reader), RECORD_IDS, 90))

    site.run_command("restore", "adopt", "--data-dir", spare.data_directory, "--apply")
    check_equal("conflicts after the adoption", RECORD_IDS, list_conflict_ids(reader))

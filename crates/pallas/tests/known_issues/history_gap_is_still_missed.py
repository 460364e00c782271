"""Expected: the import refuses an NDJSON history with a missing part (import-export.md, Export).
Actual: with two --collection options, it misses a part that edits only the collection which the next part leaves alone.
It also misses the first part after an export of records. Both exit 0 with a deleted record.
"""

from pathlib import Path

from support import Site, check_equal, require_equal

with Site() as site:
    server, (device, *_) = site.start_primary_and_devices(7)
    selection = ["--collection", "stock", "--collection", "visits"]

    def export_file(name: str, *options: str) -> Path:
        path = site.root / f"{name}.ndjson"
        site.run_command("export", "--data-dir", server.data_directory, "--output", path, *options)
        return path

    def export_parts(name: str, *options: str) -> list[Path]:
        return [
            export_file(f"{name}-{start}", "--history", "--after", str(start), "--as-of", str(end), *options)
            for start, end in ((0, 2), (2, 3), (3, 4))
        ]

    def is_refused(*paths: Path) -> bool:
        return site.capture_command("import", "--dry-run", *paths).returncode != 0

    device.save_write("PUT", "stock/recalled", {"count": 3})
    device.save_write("PUT", "visits/1", {})
    device.save_write("DELETE", "stock/recalled")
    device.save_write("PUT", "visits/2", {})
    whole, selected = export_parts("site"), export_parts("selected", *selection)
    records = export_file("records", "--as-of", "2")
    require_equal("complete parts are refused", False, is_refused(*selected) or is_refused(records, *whole[1:]))
    print("a gap in the site's history is refused:", is_refused(whole[0], whole[2]))
    check_equal("a gap in two collections is refused", True, is_refused(selected[0], selected[2]))
    check_equal("a gap after an export of records is refused", True, is_refused(records, whole[2]))

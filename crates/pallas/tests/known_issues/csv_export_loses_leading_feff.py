"""Expected: a CSV export imports to the same ids and values.
At d7271cf: each cell loses a leading U+FEFF, so a record gets another id or value, with exit code 0. 0.3.0 keeps it.
"""

from support import Site, check_equal, parse_records, require_equal

with Site() as site:
    server, (device, *_others) = site.start_primary_and_devices(7)

    def export_and_import(collection: str) -> object:
        """Return the records in a dry run of the CSV export of `collection`."""
        path = site.root / f"{collection}.csv"
        site.run_command("export", "--data-dir", server.data_directory, "--collection", collection, "--output", path)
        return parse_records(site.capture_command("import", "--dry-run", path).stdout)

    device.save_write("PUT", "control/1%EF%BB%BF7", {"name": "A\ufeffna"})
    device.save_write("PUT", "patients/%EF%BB%BF17", {"name": "\ufeffAna"})
    require_equal("U+FEFF inside a cell", {"control/1\ufeff7": {"name": "A\ufeffna"}}, export_and_import("control"))
    check_equal("U+FEFF starts a cell", {"patients/\ufeff17": {"name": "\ufeffAna"}}, export_and_import("patients"))

"""Expected: an export of records and a part of the history that does not directly follow it are refused.
Actual: a CSV export has no position, so the writes between the two are missing, with exit code 0.
"""

from support import Site, check_equal

with Site() as site:
    server, (device, *_) = site.start_primary_and_devices(7)
    export = ["export", "--data-dir", str(server.data_directory), "--collection", "stock"]
    records, part = site.root / "records.csv", site.root / "part.ndjson"
    device.save_write("PUT", "stock/ors", {"count": 1})
    site.run_command(*export, "--output", records)
    device.save_write("PUT", "stock/zinc", {"count": 2})
    device.save_write("PUT", "stock/soap", {"count": 3})
    position = device.retry_get("/v1/records/stock/zinc?consistency=confirmed")[1]["version"]
    site.run_command(*export, "--history", "--after", str(position), "--output", part)
    result = site.capture_command("import", "--dry-run", records, part)
    check_equal("the gap is refused", True, result.returncode != 0)

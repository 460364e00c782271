"""Expected: a CSV export whose id a spreadsheet has respelled is refused.
Actual: the row creates a second record, with exit code 0.
"""

from support import Site, check_equal

with Site() as site:
    server, (device, *_) = site.start_primary_and_devices(7)
    device.save_write("PUT", "stock/007", {"count": 1})
    path = site.write_file("resaved.csv", "_collection,_id,count\r\nstock,7,2\r\n")
    result = site.capture_command("import", "--data-dir", server.data_directory, "--update-columns", path)
    check_equal("an id without its zeros is refused", True, result.returncode != 0)

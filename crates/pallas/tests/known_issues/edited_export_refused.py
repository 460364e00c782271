"""Expected: `--update-columns` imports a CSV export in which a user has changed a code to another value.
Actual: the row is refused as a spreadsheet's spelling, although the site's record shows that the value differs.
"""

from local_site import Node
from support import Site, check_equal, require_equal


def import_edit(site: Site, server: Node, device: Node, collection: str, old: str, new: str) -> str:
    """Export a record with the text `old`, import it with the cell `new`, and return the resulting member as text."""
    device.save_write("PUT", f"{collection}/a", {"code": old, "name": "Amina"})
    path, options = site.root / f"{collection}.csv", ["--data-dir", server.data_directory]
    site.run_command("export", *options, "--collection", collection, "--output", path)
    path.write_text(path.read_text().replace(f",{old},", f",{new},"))
    print(site.capture_command("import", *options, "--update-columns", path).stderr)
    return str(device.read_confirmed(f"{collection}/a")["code"])


with Site() as site:
    server, (device, *_) = site.start_primary_and_devices(7)
    require_equal("bed 007 becomes 112", "112", import_edit(site, server, device, "control", "007", "112"))
    check_equal("bed 007 becomes 12", "12", import_edit(site, server, device, "beds", "007", "12"))
    check_equal("price 10.50 becomes 9.75", "9.75", import_edit(site, server, device, "prices", "10.50", "9.75"))
    check_equal("weight 10.0 becomes 9.8", "9.8", import_edit(site, server, device, "weights", "10.0", "9.8"))

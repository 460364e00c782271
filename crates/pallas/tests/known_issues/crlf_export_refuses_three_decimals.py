"""Expected: a CSV export whose line ends became CRLF imports to the same values.
At d7271cf: a number with three decimals, such as 3.125, is a bad row. 0.3.0 imports it.
"""

from support import Site, check_equal, parse_records, require_equal

with Site() as site:

    def import_weight(cell: str) -> object:
        """Return the value that a dry run reads from an export with CRLF line ends, or None if it is refused."""
        path = site.write_file("births.csv", f"_collection,_id,weight\r\nbirths,7,{cell}\r\n")
        return parse_records(site.capture_command("import", "--dry-run", path).stdout).get("births/7")

    require_equal("two decimals", {"weight": 3.12}, import_weight("3.12"))
    check_equal("three decimals", {"weight": 3.125}, import_weight("3.125"))

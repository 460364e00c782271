"""Expected: a row for the district Jumla or the supplier Total is data.
At d7271cf: it is a bad row anywhere in the file, and no option imports it. 0.3.0 imports it.
"""

from support import Site, check_equal, parse_records, require_equal

with Site() as site:

    def count_records(content: str, id_column: str) -> int:
        """Return the number of records in a dry run of the CSV text `content`."""
        path = site.write_file("rows.csv", content)
        return len(parse_records(site.capture_command("import", "--dry-run", "--id", id_column, path).stdout))

    districts = "district,cases\nHumla,4\nJumla,9\nMugu,3\n"
    fuel = "supplier,receipt,date,litres\nShell,71,2026-01-01,40\nTotal,72,2026-01-02,50\nEngen,73,2026-01-03,30\n"
    require_equal("district Dolpa", 3, count_records(districts.replace("Jumla", "Dolpa"), "district"))
    check_equal("district Jumla", 3, count_records(districts, "district"))
    check_equal("supplier Total", 3, count_records(fuel, "receipt"))

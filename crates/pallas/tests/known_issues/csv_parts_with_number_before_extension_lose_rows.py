"""Expected: the parts of a split table are imported whole, or refused (IMP-5, IMP-8).
Actual: if they are named `NAME.000.csv`, the first row of each later part becomes its header, with exit code 0.
"""

from support import Site, check_equal, require_equal

PARTS = ["name,village,sex\nAna,Kisumu,F\nBo,Siaya,M\n", "Cy,Kisumu,M\nDi,Siaya,F\nEd,Siaya,M\n"]

with Site() as site:

    def loses_rows(pattern: str) -> bool:
        paths = [site.write_file(pattern.format(index), text) for index, text in enumerate(PARTS)]
        result = site.capture_command("import", "--dry-run", "--generate-ids", *paths)
        print(result.stdout, result.stderr)
        return result.returncode == 0 and len(result.stdout.splitlines()) < 5

    require_equal("people.csv.000 loses rows", False, loses_rows("people.csv.{:03}"))
    check_equal("people.000.csv loses rows", False, loses_rows("people.{:03}.csv"))

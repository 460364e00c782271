"""Expected: an import of a directory imports each part of a split file, or names the files that it skips.
At d7271cf: it skips `visits.ndjson.001` and `visits.csv.txt` with exit code 0 and no message. 0.3.0 imports them.
"""

from support import Site, check_equal, parse_records, require_equal

with Site() as site:

    def is_imported_or_reported(directory_name: str, file_name: str, content: str) -> bool:
        """Return whether an import of a directory reads the row of `file_name`, or names that file."""
        path = site.write_file(f"{directory_name}/visits.ndjson", '{"id":"1"}\n')
        site.write_file(f"{directory_name}/{file_name}", content)
        result = site.capture_command("import", "--dry-run", "--collection", "visits", path.parent)
        return "visits/2" in parse_records(result.stdout) or file_name in result.stderr

    require_equal("visits.001.ndjson", True, is_imported_or_reported("control", "visits.001.ndjson", '{"id":"2"}\n'))
    check_equal("visits.ndjson.001", True, is_imported_or_reported("split", "visits.ndjson.001", '{"id":"2"}\n'))
    check_equal("visits.csv.txt", True, is_imported_or_reported("text", "visits.csv.txt", "id,name\n2,Ana\n"))

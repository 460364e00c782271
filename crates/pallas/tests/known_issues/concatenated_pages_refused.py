"""Expected: concatenated CouchDB batches import as in 0.3.0, at least with the option that the error names.
At d7271cf: they are refused, and `--rows-member docs` imports deleted and design documents, and uses `id` for `_id`.
"""

from support import Site, check_equal, parse_records, require_equal

FIRST_BATCH = '{"new_edits":false,"docs":[{"_id":"1","id":"a"},{"_id":"_design/x"},{"_id":"3","_deleted":true}]}\n'
SECOND_BATCH = '{"new_edits":false,"docs":[{"_id":"2","id":"b"}]}\n'

with Site() as site:

    def list_imported_keys(content: str) -> list[str]:
        """Return the keys of a dry run of `content`, with `--rows-member docs` if the first run is refused."""
        path = site.write_file("people.json", content)
        result = site.capture_command("import", "--dry-run", path)
        if result.returncode:
            result = site.capture_command("import", "--dry-run", "--rows-member", "docs", path)
        return sorted(parse_records(result.stdout))

    require_equal("one batch", ["people/1"], list_imported_keys(FIRST_BATCH))
    check_equal("two batches", ["people/1", "people/2"], list_imported_keys(FIRST_BATCH + SECOND_BATCH))

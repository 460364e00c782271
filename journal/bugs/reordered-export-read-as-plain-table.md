# An export with moved key columns was read as a plain table

Found by generated variants of a sample export.

- **Symptom.** The rows went to the collection of the file's name, with `_collection` and `_text` as members.
- **Cause.** Only the exact first two columns identified an export.
- **Fix.** A table that has both key columns elsewhere, or in another letter case, is refused unless `--id` or `--generate-ids` settles it.
- **Test.** `an_export_with_moved_or_renamed_key_columns_is_not_read_as_a_plain_table`.

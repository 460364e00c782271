# A directory import skips parts of a file

Case `directory_import_skips_parts`. Found by a model tester of the import.

- **Symptom.** `visits.ndjson.001` was skipped, with exit code 0 and no message.
- **Cause.** The fix of `import_export_file_names` accepted only the last extension, to exclude `.bak`.
- **Fix.** Any suffix may follow the extension, except those of copies and checksums. Every skipped file is named.
- **Test.** `a_suffix_after_the_extension_changes_neither_the_format_nor_the_collection`.

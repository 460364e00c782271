# File names are misread

Case `import_export_file_names`. Found by the model tester of records and imports.

- **Symptom.** An export named `.gz` was not compressed, and `.bak` and `-` were misread.
- **Cause.** Import and export read names by different rules.
- **Fix.** The name decides the compression on both sides, and a backup copy has no format.
- **Test.** `file_names_decide_the_compression_and_the_collection` and `a_backup_copy_has_no_format`.

# A cleanup deletes an import's stripes

Case `cleanup_deletes_import_stripes`. Found by the model tester of imports and uploads.

- **Symptom.** The import failed.
- **Cause.** Its segment was built while unlisted local files were being deleted.
- **Fix.** The build waits for the cleanup.
- **Test.** `an_imported_segment_is_not_built_while_the_local_files_are_updated`.

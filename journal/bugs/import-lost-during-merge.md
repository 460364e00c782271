# An import is lost if a merge finishes meanwhile

Case `import_lost_during_merge`. Found by the model tester of records and imports.

- **Symptom.** "Imported 16000 rows", exit code 0, and no record.
- **Cause.** The segment reused a stripe that the merge unlisted, so its manifest edit did not apply, and nothing compared the sealed position with the chunk's.
- **Fix.** Such a segment is built again, and both server and client check the sealed position.
- **Test.** `an_imported_segment_is_built_again_if_a_merge_unlists_a_stripe_that_it_reuses`.

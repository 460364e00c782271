# An edition beside its predecessor is imported twice

Case `renamed_edition_imported_twice`. Found by a model tester of the operator's tools.

- **Symptom.** A second import of a directory of monthly editions doubled every old row.
- **Cause.** For a resumed run to end like an uninterrupted one, no file of a command counted as an edition of another.
- **Fix.** The first chunk has a row of every file, so a resumed run finds each file's own prefix, and the exclusion is gone.
- **Test.** `an_edition_that_is_passed_beside_its_imported_predecessor_adds_only_its_new_rows`, beside `generated_ids_of_several_files_resume`.

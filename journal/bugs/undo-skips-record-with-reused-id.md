# An undo skips a record whose id was erased before

Case `undo_skips_record_with_reused_id`. Found by a model tester of the import.

- **Symptom.** The documented undo of a bulk delete listed a later record as erased.
- **Cause.** An import skipped every key that was ever erased, because a file does not show when it was made.
- **Fix.** A row is written if the record has had its value since the erasure. That value is in the log anyway, so nothing erased returns. The exported version is no proof: CSV lacks it, and another site has other positions.
- **Test.** `an_undo_restores_a_record_that_was_created_after_an_erasure_of_its_id`.

# An undo restores a photo of a record that was never deleted

Case `undo_restores_photo_of_saved_record`. Found by a model tester of the operator's tools.

- **Symptom.** A wrong X-ray returned, because its card had been saved again.
- **Cause.** Any later write of the record was taken for its restoration by an interrupted undo.
- **Fix.** Only a write that follows a deletion counts.
- **Test.** `an_undo_restores_no_attachment_of_a_record_that_was_not_deleted`.

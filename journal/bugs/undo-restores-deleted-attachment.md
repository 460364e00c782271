# An undo restores a deleted attachment

Case `undo_restores_deleted_attachment`. Found by a model tester of the clients.

- **Symptom.** Undoing a bulk delete put an X-ray back on a patient who had never been deleted.
- **Cause.** Attachments were restored regardless of their record.
- **Fix.** Only those of a restored record return.
- **Test.** `an_undo_restores_no_attachment_of_a_record_that_was_not_deleted`.

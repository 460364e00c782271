# The saved parts of an upload blocked offline writes

Case `upload_leaves_no_space_offline`. A model developer suspected it, and a unit test reproduced it.

- **Symptom.** If the server was lost during an attachment larger than the outbox, the device soon refused even small writes.
- **Cause.** Saved parts stay in the outbox until their seal, and they had filled it.
- **Fix.** The content of attachments leaves half of the outbox's share to records (rule B1).
- **Test.** `a_phone_with_waiting_photos_accepts_records_and_saves_them_after_a_cancellation`.

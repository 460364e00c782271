# The saved parts of an upload blocked offline writes

Case `upload_leaves_no_space_offline`. A model developer suspected it, and a unit test reproduced it.

- **Symptom.** If the server was lost during an attachment larger than the outbox, the device soon refused even small writes.
- **Cause.** Saved parts stay in the outbox until their seal, and they had filled it.
- **Fix.** Online, a part waits for a seal unless it leaves an eighth of its upload's space. Offline, an attachment may still use all of it.
- **Test.** `the_saved_parts_of_an_upload_leave_space_for_offline_writes`.

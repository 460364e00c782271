# A suspended import blocks the site

Case `suspended_import_blocks_writes`. Found by the model tester of imports and uploads.

- **Symptom.** No write was saved for 600 s.
- **Cause.** Only the idle timeout ended the load.
- **Fix.** A silent import ends while a device's write waits for it. A trace with `--expected-bytes` still has only the timeout.
- **Test.** `a_silent_import_yields_to_a_waiting_write_and_cannot_commit_afterwards`.

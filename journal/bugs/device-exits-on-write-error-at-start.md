# A write error during its start ended a device

Case `device_exits_on_write_error_at_start`. A model tester suspected it, and a failing fsync reproduced it.

- **Symptom.** `pallas device` exited, so its outbox waited for a restart by hand. The same error a moment later was retried.
- **Cause.** One error variant stood for a failed disk and for a format that is too new.
- **Fix.** Only an unsupported format or corrupt state ends the start.
- **Test.** `a_device_whose_disk_fails_during_its_start_keeps_running_and_saves_its_outbox`.

# A standby's update lowered the mark of a backup

Case `standby_update_lowers_backup_mark`. Found by a model tester.

- **Symptom.** After a standby had updated the primary's backup, `--verify` and the export missed the loss of the file with the unsealed writes.
- **Cause.** The mark came from whichever server had the newest value, and only that value's batches were compared with it.
- **Fix.** The mark keeps the later batch while a value of the backup reaches it. The test of completeness counts that value.
- **Test.** `a_standby_does_not_lower_the_mark_of_unsealed_batches`.
- **Limit.** If the standby's value is of a later epoch, only its encrypted restore point says whether those batches count. The export then notices their loss, and `--verify` cannot.

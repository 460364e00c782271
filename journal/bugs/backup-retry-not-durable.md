# A repeated backup was not durable

A model tester found `backup_retry_not_durable`. A run was killed after a rename,
the next exited 0, and a power loss took the new state.

**Cause.** A file that already had the right contents was not written, and neither was its directory synced.

**Fix.** Each such shortcut syncs the directory, and each update syncs the directories above the backup.

**Test.** `power_loss::a_backup_that_follows_a_killed_one_survives_a_power_loss_with_no_deleted_file`, for which the fault
shim now also discards unsynced names.

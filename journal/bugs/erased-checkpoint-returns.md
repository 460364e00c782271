# A power loss brought erased values back into a backup

A model tester found `erased_checkpoint_returns`. A checkpoint with an erased
record reappeared, and later updates kept it.

**Cause.** The new erasure digest was durable, but the deletions before it were not.

**Fix.** Deletions of values and stripes are synced, in backups before the label is written.

**Test.** `power_loss::a_backup_that_follows_a_killed_one_survives_a_power_loss_with_no_deleted_file`, for which the fault
shim now also discards unsynced names.

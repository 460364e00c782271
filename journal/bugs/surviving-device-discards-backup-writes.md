# One surviving device made a recovery ignore the backup

A model tester found `surviving_device_discards_backup_writes`.
A verified backup gave 60 records alone, and 0 beside one surviving device.

**Cause.** The spare adopted the survivor's newer value, and gave up the stripe that sealed the backup's batches. A state
older than the base counted as contained in it.

**Fix.** Rule C4: the server verifies its local states, and records those with lost positions as ancestors. An ancestor has
the encoding of a base that gave up no stripe, so the register's format is unchanged. Always rolling back to the backup was
rejected, because it loses the survivor's later segments. Batches return 30 s after the server serves.

**Test.** `seeds::a_recovery_takes_from_the_backup_what_a_surviving_device_has_only_in_a_lost_stripe`.

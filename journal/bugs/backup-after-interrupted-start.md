# A server that stopped during its start could not be backed up

A model tester found `backup_after_interrupted_start`. The backup said that
stripes were missing, although an export had every write.

**Cause.** Each start first stores an incomplete value, and the backup looked only at the newest.

**Fix.** It takes the newest complete value, if that reaches the mark and the newest sealed position.

**Test.** `a_server_that_stopped_during_its_start_is_backed_up_unless_it_lacks_sealed_writes`.

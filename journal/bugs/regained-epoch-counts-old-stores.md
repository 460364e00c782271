# A server that regained the epoch counted wiped stores

A model tester found it (case `regained_epoch_counts_old_stores`). Reinstalled
phones were listed twice, and neither row was lost.

**Cause.** Restored statistics did not update the records that the process already had.

**Fix.** A device that has not connected in this epoch takes the stored mark of replacement, time last seen and free
space.

**Test.** `a_process_that_regains_the_epoch_adopts_what_the_other_server_has_observed`.

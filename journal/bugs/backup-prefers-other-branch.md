# A successful backup restored another branch

A model tester found `backup_prefers_other_branch`. After a
fork, the update, `--verify` and the export exited 0 without the newest write.

**Cause.** Readers take the highest epoch, and the update compared only the genesis hash.

**Fix.** An update refuses a backup whose newest state is of a later branch. Commands warn of kept states of earlier ones.

**Test.** `seeds::a_backup_that_a_rehearsal_has_updated_is_refused_and_does_not_mislead_a_spare`.

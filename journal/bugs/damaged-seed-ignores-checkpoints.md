# A flipped bit made a recovery ignore and delete intact checkpoints

A model tester found `damaged_seed_ignores_checkpoints`. The
site served 0 of 50 records, and its next backup deleted their last copy.

**Cause.** The seed's checkpoints were dropped if the newest state's files existed. The backup then counted them as
superseded by that damaged state.

**Fix.** Every checkpoint is offered. `restore request` hashes the local stripes before it chooses the base of a rollback,
which an ordinary rebuild does not pay for. A state with an unavailable stripe supersedes nothing.

**Test.** `seeds::a_recovery_from_a_damaged_backup_uses_its_checkpoint_and_the_next_update_keeps_it`.

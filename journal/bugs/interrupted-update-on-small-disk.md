# An interrupted update on a small disk left no backup

A model tester found `interrupted_update_on_small_disk`. The export failed, and no page
warned.

**Cause.** If the new state fitted only in place of the previous one, the update deleted that first.

**Fix.** The update fails instead, names the missing bytes, and says whether erased values remain. A backup disk therefore
needs space for two states.

**Test.** `system::backups::a_full_disk_keeps_its_backup_and_recovers_once_the_history_fits`, which used to require the
replacement.

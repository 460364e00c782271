# 32 server starts after a forced recovery, a returning phone's edits were lost

A model tester found it (`late_salvage_erases_informed_edit`).

- **Symptom.** An offline edit of a record that was erased and created again before the backup is logged as `erased`. A valid `if_version` conflicts.
- **Cause.** A value lists 32 epochs. Without a shared one, the fork position fell to the oldest listed restore point, so the phone's marker and versions counted as those of another log.
- **Fix.** The order's base names the last shared epoch, and is never dropped from the value.
- **Test.** `truncated_epoch_histories_keep_the_fork_position`.
- **What remains.** If the old branch had 32 epochs after the base, nothing shows whether it kept the base's unsealed writes. The fork position is then the base's sealed position.

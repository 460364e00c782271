# The erased values of a salvaged branch stayed in the batch log and in backups

- **Found by** a model, by reading.
- **Symptom:** the old server salvaged its own unsealed batches, and an erasure covered a photo among them. Each later backup still had the photo.
- **Cause:** the batch log was trimmed only by position, and the old branch had reached higher ones than the new.
- **Fix:** when a stored value supersedes a state of another branch, that state's batches above the end of this log are deleted first.
- **Test:** `no_backup_keeps_an_erased_value_from_the_batches_of_a_salvaged_branch`.
- **Fixed later:** [batches that came only from a seed directory](seed-batches-stay-in-batch-log.md).

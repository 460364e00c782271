# A stopped server's backup counts the batches of another branch

Case: `stopped_backup_counts_salvaged_batches`. Found by a model tester.

- **Symptom:** After a salvage, no update superseded a backup of the stopped server, so it kept erased values without a warning.
- **Cause:** The batch log has the other branch's batches. Without the key, the backup cannot see the hash at which its own chain starts, and took theirs.
- **Fix:** Batches of an earlier branch beyond the high-water mark are copied, but not counted.
- **Test:** `a_summary_without_the_key_does_not_count_the_batches_of_another_branch`.

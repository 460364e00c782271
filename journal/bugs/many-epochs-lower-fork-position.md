# After 32 server starts, a forced recovery makes returning phones' pending writes `erased`

Case: `many_epochs_lower_fork_position`. Found by a model tester, in the report of the same title.

- **Symptom:** An erasure from long before the backup covered a pending write.
- **Cause:** An epoch that one truncated history had dropped counted as unshared, which lowered the fork position.
- **Fix:** Only epochs after the newest shared one count. Histories that no longer overlap still yield a position that may be too low.
- **Test:** `truncation_of_the_epoch_history_does_not_lower_the_fork_position`.

# A write that both logs have lost is not reported

Case `double_damage_hides_lost_write`. Found by a model developer, by reading the recovery of the device log.

- **Symptom.** If both logs lost their ends, or a power loss was followed by damage to the last commit in both, pending writes vanished with no `lost` entry.
- **Cause.** The bounds of the outbox were only in those logs, and the marker had no fsync.
- **Fix.** The marker holds a third copy of the bounds, which is synced beside both logs with each new write. Missing writes are logged as `lost`. The last write before a power loss is ambiguous, because concurrent fsyncs finish in any order, so the status and the page report that one. The cost is one page of flash and a third concurrent fsync for each commit with a new write.
- **Test.** `writes_that_both_logs_lose_from_their_ends_are_reported_once_even_after_a_power_loss`, and on real processes `each_write_that_both_logs_have_lost_from_their_ends_is_logged_as_lost`.

Syncing the marker after both logs would be exact, but puts two fsyncs in series in every write. Syncing it after the acknowledgement still hides a loss.

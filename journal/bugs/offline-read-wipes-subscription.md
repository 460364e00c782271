# One offline read on a full device deleted its offline copy

Case `offline_read_wipes_subscription`, found by a model tester. With 3 MiB free,
every read after the first failed. `offline_read_with_full_outbox_wipes_subscription` shows the same with a full outbox.

**Cause.** The row with the new read mark did not fit, so the cache was evicted and the subscription abandoned.

**Fix.** A row that would change only in its marks or position evicts nothing, and stays as it is if it does not fit.
The marks then stay in memory; a restart loses those, which can cause a false `overwrote`. The version has a fixed
width, about 6 bytes more for each row.

**Test.** `a_read_deletes_nothing_and_counts_as_seen_at_any_free_space`.

# A read that timed out hid an overwrite

Case `binding_cancelled_read_hides_overwrite`, found by a model tester. In Python, 39 of 161 reads that were cancelled near their
end counted as seen. The next `put` removed another device's edit as `applied`.

**Cause.** The version was stored before the caller had the answer. The read could be cancelled during that commit, and in Python
during one more turn of the event loop.

**Fix.** The poll that returns the answer queues the version, and does not wait. Python queues it once its task has resumed.
The HTTP API still waits for the commit: its app outlives the device's process, and no server knows whether a response arrived.

**Tests.** `a_read_counts_as_seen_exactly_if_it_returns`, and `verify_only_returned_reads_count_as_seen` in `rebuild_test.py`.

**Cost.** If the process dies right after a read, that read does not count, and a later write may be listed as `overwrote`.
Kotlin's `withTimeout` can still discard a returned answer; `defer_reads` is for that.

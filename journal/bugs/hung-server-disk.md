# A server whose disk hung kept its epoch

Case `hung_server_disk`, found by a model tester. While an fsync blocked on a
serving or restoring server, a healthy one stayed a standby and no write was saved.

**Cause.** Only an error counted as a disk failure, and heartbeats need no disk.

**Fix.** A watchdog times file operations. One that waits for 25 s in which no write becomes durable is a disk failure,
and is reported again every second, so the server claims nothing meanwhile. While the site waits for the server, the
watchdog also writes a probe file, which covers the operations that it does not time. A server that steps down tells its
voters, which saves their timeout of 6 s. The cost is that a lone server resumes about 20 s after its disk does.

**Test.** `standby_succeeds_a_server_whose_fsync_never_returns` and
`an_operation_times_out_early_only_if_no_write_to_its_disk_becomes_durable`.

**Rejected.** A timeout on whole effects in the state machine cannot tell a hung disk from a starved CPU or a large
merge.

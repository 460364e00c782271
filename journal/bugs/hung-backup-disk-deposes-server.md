# The disk watchdog watched the wrong files

Case `hung_backup_disk_deposes_server`, found by a model tester before the release of 0.4.0: a blocked write to a backup that
was also the seed ended the epoch. A model also found by reading that a hang of only the batch log, or of a seed's values, was
not detected.

**Cause.** The watchdog covered stripe and record files under the data and seed directories, whoever accessed them, and nothing
else. Its probes of the otherwise healthy disk counted as progress.

**Fix.** It covers the server's own subdirectories, now with the batch log, the high-water mark and the value files. An operation
on those three times out after 25 s once other writes have overtaken it five times. A seed is read on another thread, and is
ignored while a read of it is overdue.

**Tests.** `a_hung_batch_log_times_out_early_on_a_healthy_disk_but_not_on_a_slow_one` and
`a_seed_is_ignored_for_as_long_as_a_read_of_it_blocks`.

# The documented transfer destroyed headquarters' copy

A model tester found `rsync_of_standby_backup`. Two slow
`rsync` commands on a standby's backup left a copy with no value file.

**Cause.** A standby could not read its erasures, so it kept no checkpoints. The second command deleted whatever the first
had failed to replace.

**Fix.** A standby reads the erasures from the stripes that it has ingested. An erasure can still delete the checkpoints
during a transfer, and joining the commands with `&&` would not cover one during the second. So `rsync` now fills a staging
directory, and `pallas backup` updates the real copy from it. That doubles the space at headquarters.

**Test.** `backups::the_backup_of_a_standby_keeps_its_checkpoints_until_an_erasure` and
`system::backups::a_slow_or_interrupted_rsync_leaves_a_restorable_copy`.

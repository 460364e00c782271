# A spare backed up to its own disk

A model tester found `spare_backs_up_to_own_disk`. With the backup's disk absent, it
wrote into the mount point, and every finding was ok.

**Cause.** Only the dead server's data directory knew that the path belongs on a separate disk.

**Fix.** The presence page carries up to 32 such paths, from the format level of 0.4. A server adopts those that it has not
used itself. A single flag was rejected, because a spare may deliberately back up to another path on its own disk.

**Test.** `system::backups::a_spare_knows_that_a_backup_belongs_on_a_separate_disk`.

## Below format level 4

A model reproduced the same with a primary of 0.3.0. Its page has no room for paths, and its program would record none. So
there a spare schedules no first backup into an empty directory of its own disk, which is how a mount point without its disk
looks. A deliberate one costs a `pallas backup`, which warns of the disk as before. A mount point with stray files is still
missed. The test is `a_spare_that_lacks_the_destinations_schedules_no_backup_into_an_empty_directory`.

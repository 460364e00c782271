# A spare backed up to its own disk

A model tester found `spare_backs_up_to_own_disk`, in the report "Erasure and backups". With the backup's disk absent, it
wrote into the mount point, and every finding was ok.

**Cause.** Only the dead server's data directory knew that the path belongs on a separate disk.

**Fix.** The presence page carries up to 32 such paths, from the format level of 0.4. A server adopts those that it has not
used itself. A single flag was rejected, because a spare may deliberately back up to another path on its own disk.

**Test.** `system::backups::a_spare_knows_that_a_backup_belongs_on_a_separate_disk`.

# A backup went into an empty mount point

A model tester found `backup_into_mount_point`. With its disk unmounted from a
tmpfs, the status showed a current backup on another disk.

**Cause.** Only the file systems of `/` and of the data directory counted as the server's.

**Fix.** The server records the destination's mount point, and refuses an empty path that resolves to a mount above it.

**Test.** `system::backups::an_empty_mount_point_on_a_third_file_system_gets_no_backup`.

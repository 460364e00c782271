# Deleting `records/` under a running server stopped the site

Case `records_directory_deleted`, found by a model tester. The server gave up
its epoch, and each restore failed with ENOENT.

**Cause.** The directories were created only at the start of the process. `stripes/` had the same defect.

**Fix.** Each write or listing creates its directory if it is absent, but never the data directory itself. The cost is a
few system calls for each file.

**Test.** `server_seals_and_reads_after_the_deletion_of_its_directories`.

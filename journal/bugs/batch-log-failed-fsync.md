# Batches after a failed fsync were not durable

A model tester found `batch_log_failed_fsync`. After 1 s of EIO and a later power
loss, the server's disk had none of 20 saved writes.

**Cause.** SQLite recovered its write-ahead log from the page cache, and appended behind a frame that never reached the disk.

**Fix.** Opening an existing write-ahead log requires a truncating checkpoint. The first version also checkpointed a new
database, which made a server unfit whose reads of these files kept failing.

**Test.** `no_batch_depends_on_a_frame_whose_fsync_failed`.

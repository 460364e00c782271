# An old disk that cannot hold two histories blocks a rebuild

A model found it by reading, and a model developer reproduced it. Open; no fix was tried.

- **Symptom.** The spare reports "No space left on device". With its data directory emptied, it rebuilds on the same disk.
- **Cause.** Rule C2 keeps the stripes of the old value until the new one is complete, and a merge or an erasure may have replaced all of them.
- **Test.** `old_disk_blocks_rebuild.py`, expected to fail.
- **A fix** must delete the old value only if that makes the rebuild fit and the online devices can supply the rest, because it may be the last whole copy.

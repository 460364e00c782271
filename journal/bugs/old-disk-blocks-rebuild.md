# An old disk that cannot hold two histories blocks a rebuild

A model found it by reading, and a model developer reproduced it.

- **Symptom.** The spare reports "No space left on device". With its data directory emptied, it rebuilds on the same disk.
- **Cause.** Rule C2 keeps the stripes of the old value until the new one is complete, and a merge or an erasure may have replaced all of them.
- **Fix.** A restore that fills the disk deletes the older copy, if it is a prefix of the adopted history and the online devices can supply every stripe after two failures. So no disk of another branch or history is touched, nor any under an order.
- **Tests.** `old_disk_blocks_rebuild.py`, `a_full_disk_drops_its_older_copy_only_while_the_devices_have_a_margin`.
- **Cost.** If more devices than the fault bound are destroyed during that rebuild, the older copy is no longer a source. A disk that is too small for the current history alone loses it too.
- **What remains.** A standby deletes nothing, and reports the fault. A disk without room for the manifest stays blocked.

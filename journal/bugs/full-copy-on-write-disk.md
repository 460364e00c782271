# On a full copy-on-write disk, a device neither voted nor read

Case `full_copy_on_write_disk`, found by a model tester. With three of seven such
disks, the spare stayed in its election, and cached reads failed with 507.

**Cause.** The store reserved space only as segments that it overwrites, but on btrfs or APFS an overwrite needs a free
block.

**Fix.** The store keeps a reserve file of one segment, deletes it when an overwrite lacks space, and creates it again
once 4 MiB are free. The cost is 0.2% of the cap, at most 1 MiB.

**Test.** `a_full_copy_on_write_disk_has_space_for_an_overwrite_but_not_for_growth`.

**Limit.** If another program takes the released blocks too, the store closes as before until space is freed.

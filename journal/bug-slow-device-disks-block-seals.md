# Devices with slow disks saved writes, but no seal succeeded

Case `slow_device_disks_block_seals`, found by a model tester (report "Devices with slow disks save writes, but no seal
succeeds"). With fsyncs of 2 s on three of seven devices, every seal failed for an apparent lack of devices.

**Cause.** A holder had a fixed 3 s to store a fragment, and a late acknowledgement did not count.

**Fix.** From the fourth round of a stripe, which only an unplaced one reaches, the timeout doubles up to 48 s. The cost
is that such a seal takes longer to fail if a holder never answers.

**Test.** `a_write_is_sealed_although_each_device_takes_seconds_to_store_a_fragment`.

**Still open.** With this change the case still sees no seal within 120 s on real processes. The remaining cause is not known.

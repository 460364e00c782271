# Devices with slow disks saved writes, but no seal succeeded

Case `slow_device_disks_block_seals`, found by a model tester. With fsyncs of 2 s on three of seven devices, every seal failed for an apparent lack of devices.

**Cause.** A holder had a fixed 3 s to store a fragment, and a late acknowledgement did not count.

**Fix.** From the fourth round of a stripe, which only an unplaced one reaches, the timeout doubles up to 48 s. The cost
is that such a seal takes longer to fail if a holder never answers.

**Test.** `a_write_is_sealed_although_each_device_takes_seconds_to_store_a_fragment`.

**Second cause.** That alone did not cure the case. The slow devices also missed their pings, so the server took them for
offline every few seconds, and forgot the fragments that it had sent. While at most 7 members are online, one that has
answered late in the last minute now has 15 s for a ping. The cost is that its real departure is noticed that much later.
The test is `writes_are_sealed_although_three_of_seven_devices_answer_only_every_few_seconds`.

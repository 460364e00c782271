# On a full disk, one edit deleted a subscription's records

Case `full_disk_drops_subscription`, found by a model tester.

**Cause.** A page that did not fit waited only for a full outbox. And the quota refused even a row of equal size.

**Fix.** A page also waits while the disk limits the store. The edit of a subscribed record that a read brings is stored down to 2 MiB of free space.

**Tests.** `a_subscription_waits_for_space_on_a_full_disk`, `a_large_subscription_leaves_space_for_marks_and_takes_edits_on_a_full_disk`.

**What remains.** On a full disk, an app's read of a new subscribed record still stops the subscription.

# Removing one subscription destroyed another

Case `unsubscribe_breaks_other_subscription`, found by a model tester. The other lost
its records, and reported `storage_full` for ever.

**Cause.** All shared rows were rewritten in one transaction, which needs twice their space. The retry waited for free
space to grow, which it could not.

**Fix.** See [overlapping_subscriptions_crash](overlapping-subscriptions-crash.md). A failed subscription now
retries after its back-off whatever the free space, since it may have shrunk. One that never fits is therefore loaded
again every 85 minutes.

**Test.** `removing_a_subscription_without_free_space_leaves_the_other_complete`.

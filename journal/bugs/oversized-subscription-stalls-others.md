# A subscription that exceeded the disk stopped the others

Case `oversized_subscription_stalls_others`, found by a model tester. It was a regression of [the wait on a full disk](full-disk-drops-subscription.md).

- **Symptom.** On a disk smaller than the cap, a subscription that did not fit kept its partial copy, and the others got no more updates.
- **Cause.** Every page that did not fit waited for space, also where the subscription itself had used it up.
- **Fix.** Only a complete subscription waits for the disk. One that has outgrown the disk later had the same effect, so a waiting subscription
  stops a larger one that waits too. It does not if the reserve for seals is gone, which shows that something else has filled the disk.
- **Test.** `a_subscription_that_exceeds_the_disk_stops_no_other`.
- **Cost.** If another app leaves the store its reserves but no space for two subscriptions' updates, the larger one is loaded again later.

# A put undid another device's deletion with no conflict

Case `put_hides_unseen_deletion`, found by a model tester.

**Cause.** Subscriptions had taken the cache's share, so the version that the app had read of the deleted record was only in memory.
After a restart the put had no version, and such a write never conflicts with a deletion.

**Fix.** Small cached rows may take 1% of the cap from the unreserved space.

**Test.** `a_large_subscription_leaves_space_for_marks_and_takes_edits_on_a_full_disk`.

**What remains.** The row can be evicted, as any other. Listing each put without a version over a deletion would also list the
creation that follows a "not found", which has no version either.

# Overlapping subscriptions put a full device into a crash loop

Case `overlapping_subscriptions_crash`, found by a model tester. The storage thread
overflowed its stack, also after each restart.

**Cause.** Abandoning one subscription rewrote each shared row. That failed too and abandoned the other, one level of
recursion for each record.

**Fix.** A release rewrites no shared row: the bits of inactive slots are ignored, and cleared before a slot starts
again. A row that does not fit stops one subscription at a time, a loading or larger one first. The cost is one scan of
the subscribed rows at each start and failure.

**Test.** `overlapping_subscriptions_fail_without_recursion_if_no_row_can_be_written`,
`of_two_overlapping_subscriptions_only_the_larger_one_fails`.

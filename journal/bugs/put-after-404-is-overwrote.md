# A put after a read of 404 conflicted with the deletion that the app had seen

Case `put_after_404_is_overwrote`, found by a model tester.

**Cause.** Version 0 meant both "not found" and "never read", so the device took its own earlier, unsealed `put` for the last version seen.

**Fix.** The read mark has the position at which the record was shown deleted. Only later puts count.

**Test.** `a_read_of_a_deletion_supersedes_only_the_own_puts_before_it`.

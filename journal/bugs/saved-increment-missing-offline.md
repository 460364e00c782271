# Offline, a read lacked the device's own saved increment

Case `saved_increment_missing_offline`, found by a model tester. The member was null in the cached copy, and another device had made it a number.

**Cause.** The overlay skipped an edit that failed on the copy, even if its receipt said that it took effect.

**Fix.** The record is then unknown, as a missing one already was, and a page that had it is incomplete.

**Test.** `a_copy_to_which_an_own_saved_increment_does_not_apply_is_no_answer`.

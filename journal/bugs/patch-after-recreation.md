# A patch of a deleted record was applied to its successor unreported

Case `patch_after_recreation`, found by a model tester. One
patient's dose landed on the next patient's record, with no conflict.

**Cause.** The search behind unseen puts stopped at a deleted state.

**Fix.** From format level 4 it continues through unseen deletions, which count toward its 16 steps.

**Test.** `a_patch_overwrites_a_member_that_an_unseen_deletion_removed`.

**Rejected.** Reporting every patch after an unseen deletion, which would differ from the documented rule for members
that nobody changed.

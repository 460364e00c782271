# Conditional patches removed another device's edit

Case `conditional_patch_loses_foreign_edit`, found by a model tester.

- **Symptom.** A read showed a pending patch under the version of a foreign edit that the patch hid. That patch was then rejected, and the app's
  next one, with that `if_version`, removed the foreign edit. No conflict listed it.
- **Cause.** Only a pending `put` lowered the shown version to the one that its author had seen.
- **Fix.** So does a pending patch that has `if_version` or is in a batch.
- **Rejected.** Lowering it under every patch. A single unconditional one takes effect and is listed as `overwrote`, so that would only add conflicts.
- **Test.** `a_patch_that_may_be_rejected_is_not_shown_under_a_version_that_its_author_has_not_seen`.
- **Cost.** While a batch patches a record whose cached version the app had not read, a conditional write to that record is a conflict.

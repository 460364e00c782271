# A read showed an own value under another device's version

Case `read_pairs_own_value_with_foreign_version`, found by a model tester. An app
that always wrote with the `if_version` of its last read removed another device's saved edit.

**Cause.** The overlay predicted success for every conditional write that followed a pending one, and kept the version
of the saved state under a pending `put`.

**Fix.** A pending `put` shows the version that its author had seen.
The cost: after a blind `put` over another device's record, a conditional
write conflicts until the record is read without that `put` pending.

**Test.** `a_pending_put_is_not_shown_under_a_version_that_its_author_has_not_seen`,
`pending_puts_of_an_outdated_version_never_lead_to_the_removal_of_a_foreign_edit`.

**Rejected.** Predicting a conflict for every newer version. That version may be the device's own, and the app would
then build on a value without its pending write.

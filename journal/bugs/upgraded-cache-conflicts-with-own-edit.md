# After an upgrade, a conditional edit conflicted with the device's own patch

Case `upgraded_cache_conflicts_with_own_edit`, found by a model tester. The phone also served the photo of a record that it had deleted.

- **Cause.** A cached row of 0.3.0 says neither that its value includes an own edit nor that its record is deleted, and the migration left both unset.
- **Fix.** The row includes an edit if the receipt of its last own write follows its position. A missing record with a read mark is deleted.
- **Rejected.** Taking every migrated row for edited: a repeated `if_version` would then pass.
- **Tests.** `a_precondition_disregards_the_own_edit_in_a_cached_record_of_release_0_3`, `a_record_that_release_0_3_has_deleted_hides_its_attachments`.
- **What remains.** Nothing is left to derive it from if that receipt is older than the last 10,000, or if the app has read the deleted record on 0.3.0.
  A `put` that is not the last change of its batch counts as an edit.

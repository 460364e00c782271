# An offline edit conflicted with the device's own sealed patch

Case `own_version_after_seal`, found by a model tester. A patch with the version of
the preceding read had no effect.

**Cause.** The release of an edit changed the cached value and kept its version, but the row did not record that.

**Fix.** The row stores `is_past_version` (cache format 4).

**Test.** `a_precondition_disregards_a_sealed_edit_that_the_read_included`.

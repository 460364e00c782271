# A `put` with `if_version=0` conflicted with the device's own creation

Case `put_with_null_version`, found by a model tester. The creation was saved while a
form that showed `version: null` was open.

**Cause.** The device took every `put` with version 0 for a new creation.

**Fix.** Version 0 disregards a saved own creation exactly if the latest read showed the record without a version.

**Test.** `version_0_disregards_a_saved_creation_only_if_the_latest_read_showed_no_version`.

# An edit with the version of the latest read had no effect

Case `null_version_of_subscribed_record`, found by a model tester in the fix of
[read_pairs_own_value_with_foreign_version](read-pairs-own-value-with-foreign-version.md). The app put an unread record of a
subscription again, read `version: null`, and patched it with `if_version=0`.

**Cause.** A pending `put` without a read hid the cached version, even if it changed nothing.

**Fix.** As the server applies two equal creations, the device shows such a `put` under the cached version.
A different value still has no version: it lacks another device's unseen write, so both it and the next edit are listed as conflicts.

**Test.** `a_pending_put_that_equals_an_unread_record_is_shown_under_its_version`.

**No bug.** Case `null_version_conflicts_after_list` expected `if_version=0` to pass after a list had shown the record's version.
A list is a read, and from then on 0 means a new creation; applying it would bring back
[if_version_not_enforced](if-version-not-enforced.md). `version_0_disregards_a_saved_creation_only_if_the_latest_read_showed_no_version`
has that rule.

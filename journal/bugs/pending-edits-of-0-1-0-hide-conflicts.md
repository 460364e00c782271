# Pending writes of 0.1.0 replaced unseen changes without a conflict

Case `pending_edits_of_0_1_0_hide_conflicts`, found by a model tester. A late
phone's `patch`, `delete` and unread `put` were `applied` over other devices' changes.

**Cause.** Release 0.1.0 stored a read version only for a `put` after a read, and the server skips the check without one.

**Fix.** At its first start, the device takes the missing versions from its read marks, and stores them in one row. That also
covers a store that 0.2.0 or 0.3.0 has migrated. Rewriting the outbox instead would fail on a full store.

**Test.** `pending_writes_of_release_0_1_overwrite_exactly_the_unseen_changes`.

# Offline 404 for a record that an own saved patch had changed

Case `not_found_after_own_saved_patch`, found by a model tester. The device had read
the record as missing before another device created it.

**Cause.** The overlay skipped an edit of a missing record even if its receipt said that it took effect.

**Fix.** The state becomes unknown, and a page that covers it is incomplete. The write stays in the outbox until a
prefix subscription has delivered the record.

**Test.** `a_record_that_an_own_saved_patch_applied_to_is_not_missing`.

**Wrong guesses.** Raising the entry's position to that of the receipt kept a later list of conflicts from fetching the
record (answers seed 897). The simulator required an answer to every read within a complete subscription, which here can
only be the wrong 404; it now rejects that 404 and accepts the error.

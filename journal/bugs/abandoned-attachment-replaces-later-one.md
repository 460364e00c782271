# A cancelled photo replaced a later one

Case `abandoned_attachment_replaces_later_one`, found by a model tester. No conflict
was listed.

**Cause.** An upload that waited for space finished after a later, smaller one.

**Fix.** A single-request upload is aborted if a request that began later has changed its attachment.

**Test.** `of_two_overlapping_puts_of_an_attachment_the_later_one_stays`.

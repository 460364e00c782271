# The marker of a returning stripe erased its successors

Case `salvaged_marker_of_lost_stripe`, found by the model tester of "Backup, forced recovery, salvage and erasure".

**Symptom.** A record was erased and created again. A forced recovery gave up the stripe with the marker. When its holders
returned, the new record was erased.

**Cause.** As in [salvaged-erasure-destroys-later-record.md](salvaged-erasure-destroys-later-record.md).

**Fix.** A marker from below the fork position does not erase a record that has a value between the marker and the fork, or
whose first value follows the marker. It still rejects the pending writes that preceded it in its branch.

**Test.** `the_marker_of_a_lost_stripe_keeps_its_successors_and_rejects_older_pending_writes`.

# A drill reported corruption during an erasure

Case `drill_fails_during_erasure`, found by the model tester of "Backup, forced recovery, salvage and erasure".

**Symptom.** 22 of 70 drills of an intact site failed under a load with erasures.

**Cause.** The drill compared stripes from before a rewrite with the rewritten ones.

**Fix.** Both checksums apply the markers of the live view that is compared.

**Test.** `a_log_equals_its_copy_from_before_an_erasure`.

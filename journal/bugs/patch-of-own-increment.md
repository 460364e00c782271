# A patch of the device's own increment was `overwrote`

Case `patch_of_own_increment`, found by a model tester. The
list of conflicts had a false entry.

**Cause.** The check compared the incremented value, rather than the one that the unseen `put` wrote, with the value
before that `put`. An increment could thus also hide a real change.

**Fix.** Provenance keeps the number from before the first increment, and the rules of format level 4 compare that.

**Test.** `an_own_increment_is_no_part_of_an_unseen_put`.

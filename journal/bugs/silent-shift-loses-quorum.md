# Voters that left without notice took the quorum with them

- **Symptom.** With one departure each second, a set of 23 voters lost its quorum for 1 of the first 11 sets of holder ids.
- **Cause.** A set changed once half of its margin was known to be absent. A silent departure is detected after up to 6 s, and by then the other half had left.
- **Fix.** A set also changes if its absent members, and as many more as have left in the last 16 s, would use up the margin. Departures count in proportion to the set's share of the devices, so a large site is unaffected.
- **Failed.** A window of 8 s still lost the quorum for 1 of 16, because departures are detected in groups.
- **Rejected.** Shorter timeouts during a shift. On a congested link, each false absence would cause more.
- **Test.** `the_sets_follow_a_silent_shift_with_other_holder_ids`.

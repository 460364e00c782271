# A newer disk did not fill the gap of a lost stripe that it had merged

- **Found by** a model tester, with the case `merged_copy_of_lost_stripe_not_salvaged`.
- **Symptom:** a site continued from a backup with a damaged stripe. The old disk turned up, and none of that stripe's records returned.
- **Cause:** a later state was read only above the fork position, and the base's source accepts only the lost stripes themselves.
- **Fix:** a later state is also read at the lost positions. There it goes without the lost stripes, which the base's source awaits; otherwise a fork
  that has not merged them would never be finished.
- **Test:** `a_later_state_of_the_old_branch_is_also_read_at_the_lost_positions`.
- **Cost:** the segments with gaps are read once more for each later state. The base's source stays unfinished, as after an ancestor.

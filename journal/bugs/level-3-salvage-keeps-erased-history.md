# Below format level 4, a salvaged erasure left the record's history

- **Found by** a model tester. Release 0.3.0 did not have it.
- **Symptom:** after a returning phone's rejected creation, the history and the conflict showed the erased value.
- **Cause:** a record was spared at any level, but single entries were erased only from level 4.
- **Fix:** they are erased at every level. An older server ignores that field of the marker, and reads the rewritten stripes. It would fail
  only on an effective edit of an erased value, so such an edit is logged again as a conflict, and erased too.
- **Rejected:** to spare fewer records below level 4. That loses a later photo or keeps the history, depending on the case.
- **Tests:** `an_edit_of_an_erased_value_is_erased_and_logged_again` and `upgrades/level_3_salvage_keeps_erased_history.py`.
- **Cost:** a server before 0.4 that takes over before the rewrite shows those entries until a newer one serves again.

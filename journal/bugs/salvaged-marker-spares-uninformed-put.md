# An erased value stayed if its marker was in a lost stripe

- **Found by** a model tester.
- **Symptom:** a forced recovery gave up the stripe of a marker. An offline phone then saved the erased record again, and it stayed after
  that stripe was salvaged. In the other order, the write was `erased`.
- **Cause:** the server logged what an outbox knew only for markers above the fork position. So any author might have known of a lower one.
- **Failed fix:** in 65d8ff0, a device listed all its writes of the other branch, so that the marker covered that `put`. A second model tester
  then lost a saved record that was knowingly created after it, because a deletion does not reset `has_covered_value`. It is reverted.
- **A related bug,** found by reading: the branch had logged such a write as `erased`, but its outbox returns first and logs the value. Its
  rank after the marker then spares it.
- **Open:** `known_issues/salvaged_marker_spares_uninformed_put.py`.

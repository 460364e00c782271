# A salvaged erasure dropped the informed edits of a record that was created again

- **Found by** a model tester. Release 0.3.0 has it too.
- **Symptom:** a phone that knew of an erasure returned before it was salvaged. Its creation with `if_version=0` and its edits ended
  as conflicts, so the record was missing or lacked an edit. In the other order, all were applied.
- **Cause:** those writes met the erased value. The creation failed on it, and the edit was erased with it and logged again as a
  conflict. Nothing could apply them later, because an entry does not show its precondition.
- **Fix:** the server logs the preconditions of informed writes. Once the covered values are erased, a correction applies those writes
  that met one, in their original order, if the precondition holds and no later write has an effect (`replay/retries.rs`).
- **Rejected:** to log the preconditions after the receipts, as for failed edits: a server that stops after "saved" loses them. They are
  in the batch of their writes.
- **Tests:** `informed_writes_that_met_the_erased_value_are_applied_unless_they_replace_another_write`,
  `recovery/salvage_deletes_recreated_record.py`.
- **Cost:** one small record for up to 8 such writes. A batch, a precondition on a later version, and a `patch` of a member that another
  device has written remain listed conflicts.

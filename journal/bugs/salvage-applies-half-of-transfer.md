# A salvage applied half of a batch

- **Found by** a model tester. Release 0.3.0 did not have it.
- **Symptom:** a transfer conflicted in one record. Its target still gained 30, and its ledger line appeared twice.
- **Cause:** corrections were decided and logged for each record alone. So even a batch without a conflict was half applied
  between two corrections, and a failed batch still resolved its conflict.
- **Fix:** the batches whose effect differs from their branch link their records into a group, which one write corrects. A batch
  that one of its records cannot take keeps the effect that it has. The correction ends with a list of the batches that it has
  applied or undone, because an unsealed write's outcome can be revised later. A group that exceeds one write is divided between batches.
- **Wrong guess:** to correct nothing of a group with a conflict. It needs no list, but in the seeded comparison an increment then stayed
  on top of the `put` that had replaced it, with nothing listed.
- **Two bugs of this fix,** which a model tester found: a rejected batch that could not be undone was no rival, so the batch that it had lost to
  was applied too. And a batch of 5,000 records was never applied, because its resolutions had to fit into the same write. The tests are
  `a_rejected_batch_that_cannot_be_undone_excludes_the_batch_that_it_lost_to` and the one after it.
- **A third:** under 10 writes a second, the one correction of 400 records failed each time, and added 340,000 entries to the log. After a failure,
  a correction now takes 4 batches. The test is `linked_batches_are_applied_although_one_of_their_records_changes_during_each_plan`.
- **Tests:** `no_position_of_the_log_has_a_part_of_a_batch`, the two tests before it, and `recovery/salvage_applies_half_of_transfer.py`.
- **Cost:** a record that only one branch wrote lacks the changes of a batch that conflicts elsewhere. They are listed. The comparison
  omits such records, and so runs each seed a second time without writes of the recovered site.

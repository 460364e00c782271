# Four seeds of the salvage comparison differed from their branch

**Found by** the seeded comparison, in 4 of 1,000 seeds. Each had its own cause. Any further query changes the schedule of a seed, so each
has a test without one.

| Seed | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 919000335 | A `put` after an erasure was lost. | The marker followed a missing batch, so its position was unknown, and it filtered the outbox's write. A source then skipped that write as logged. | The source logs it again if its author may have known of the marker, and it precedes none for certain. | `a_source_restores_a_creation_that_was_filtered_by_a_marker_without_a_position` |
| 919000150 | An applied batch stayed a conflict. | A restart came between its origin and the write. Its predecessors returned while it could not be evaluated, and then its outbox logged it. | Such an origin is marked as stale, and the next source evaluates it. | `a_write_that_was_not_logged_when_its_predecessors_returned_is_evaluated_again` |
| 919000224 | An overwrite was not listed. | The edit had been erased and logged again, and was evaluated with the empty original. | The evaluation reads the alias. | `an_edit_that_is_logged_again_is_evaluated_with_its_value` |
| 919000731 | A conflict was resolved only after a restart. | A corrected batch did not resolve a shared conflict whose value was erased. | It does. | `a_corrected_batch_resolves_a_shared_conflict_whose_value_is_erased` |

- **Rejected:** to give a marker after a missing batch a lower bound of its position. That keeps also a creation which only an outbox has,
  but a phone that knew only of an earlier marker could then bring back the erased record. A device names its newest marker only by
  position, so the server cannot tell the two apart: `a_marker_without_a_position_keeps_a_later_creation_that_only_an_outbox_has` still fails.
- **Rejected:** to evaluate all batches again at each start. After an erasure in this log, that could change their outcomes.
- **Cost:** one optional field of an origin.

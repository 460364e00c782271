# A branch's second erasure of a record erased nothing when it was salvaged

- **Found by** a model tester, with the case `second_salvaged_erasure_is_ignored`. Rule E7 introduced the bug; 0.3.0 passes.
- **Symptom:** the erasure was complete, but the record's history and the conflicts still showed the value.
- **Cause:** both branches erased the record, and the old one created it again. That value was salvaged as a conflict.
  `covers_record` assumed that this log's erasure had removed every value of the branch, so the second marker lost its key.
- **Fix:** such a marker keeps its key if a value of its branch, conflicts included, follows this log's erasure.
- **Second fix:** if this log had also created the record again, that record was kept, and with it the branch's value. A marker can now
  name single entries (`erased_positions`, format level 4), and a correction logs one for the entries that precede the erasure in the branch.
- **Test:** `a_second_salvaged_erasure_covers_its_values_and_keeps_the_record_of_this_log`.

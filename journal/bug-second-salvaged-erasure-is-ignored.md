# A branch's second erasure of a record erased nothing when it was salvaged

- **Found by** a model tester, with the case `second_salvaged_erasure_is_ignored`. Rule E7 introduced the bug; 0.3.0 passes.
- **Symptom:** the erasure was complete, but the record's history and the conflicts still showed the value.
- **Cause:** both branches erased the record, and the old one created it again. That value was salvaged as a conflict.
  `covers_record` assumed that this log's erasure had removed every value of the branch, so the second marker lost its key.
- **Fix:** such a marker keeps its key if a value of its branch, conflicts included, follows this log's erasure.
- **Limit:** a marker erases all entries of a key or none. If this log has also created the record again, that record is kept,
  and with it the branch's value, until the record is erased again.
- **Test:** `a_second_salvaged_erasure_covers_its_record_unless_this_log_created_it_again`.

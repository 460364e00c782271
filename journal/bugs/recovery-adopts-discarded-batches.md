# A forced recovery adopted discarded batches, and the next backup deleted a saved write

- **Found by** a model tester, who forced a recovery on a former primary that had become a standby.
- **Symptom:** the restore point was too high, so a backup deleted the only state with a write that the successor had saved.
- **Cause:** under an order, local batches continued the tail past the restore point at which the successor had cut them.
  The same mistake elsewhere: an offline export cut them only at the last epoch's restore point, and a value claimed each
  epoch's writes up to the next restore point, although an order had since chosen a lower one.
- **Fix:** all three use the lowest restore point of the later epochs.
- **Tests:** `an_order_does_not_continue_the_log_with_local_batches_that_a_successor_has_cut`,
  `a_value_has_no_write_of_any_earlier_epoch_above_the_restore_point_of_an_order`.
- **Cost:** none.

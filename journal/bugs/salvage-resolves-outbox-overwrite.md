# A salvage resolved the overwrite of a newer value

- **Found by** a model tester, with the case `salvage_resolves_outbox_overwrite`. Release 0.3.0 passes it.
- **Symptom:** a returning outbox replaced an allergy that was saved after the recovery. Its `overwrote` left the list of conflicts 30 s later.
- **Cause:** the write was `applied` in its branch, so a correction took its conflict for an effect of the order of arrival.
- **Fix:** an `overwrote` stays as it is if an earlier rival conflicts with it.
- **Test:** `an_outbox_that_has_overwritten_a_value_of_this_log_stays_listed`. The seeded comparison covers only records that one branch wrote.

# An erased value was readable if a lost stripe had split its erasure

- **Found by** the seeded salvage comparison, with 914000119 and 914000997.
- **Symptom:** the record, and the `previous` of later conflicts, showed the erased value. Edits took effect on it.
- **Cause:** the state of a record relied on the deletion that precedes its marker, and so did the survey's search for stored values.
- **Fix:** the record store treats the marker as that deletion. The salvaged repetition of the marker names the entries for the survey.
- **Tests:** `no_conflict_shows_an_erased_value_whose_deletion_was_lost` and the test after it.
- **Cost:** one hash for each read of an existing record, on a site with erasures.

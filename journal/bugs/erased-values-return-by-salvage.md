# Erased values returned by salvage

Case `erased_values_return_by_salvage`, found by the model tester of "Backup, forced recovery, salvage and erasure".

**Symptom.** After a forced recovery, `pallas erase` did not prevent the salvage of a record whose id had been erased once
before, nor that of the chunks of an imported photo.

**Cause.** The command logged no marker for a key that had one. Imported chunks do not name their record, and the descriptor
that does lost its value.

**Fix.** On a site with other branches, the command always logs a marker. Before the replay removes the value of a
descriptor, it logs a marker for the upload, from which a survey finds the chunks.

**Test.** `an_erasure_covers_a_salvaged_photo_that_was_imported` and `a_salvaged_erasure_applies_to_an_older_backup`.

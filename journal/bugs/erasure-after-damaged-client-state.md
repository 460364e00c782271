# An erased record returned after damage to a device's store

Case `erasure_after_damaged_client_state`, found by the model tester of "The simulator's failing seeds".

**Symptom.** Both copies of the row `known erasures` were damaged. An offline write of that device then restored an erased
record.

**Cause.** The device reported no knowledge at all, so the server guessed as for a device of 0.2.

**Fix.** Without that row, new writes know of the markers that the cache has applied. The server still guesses for the writes
that were pending before the damage: treating them as uninformed could erase a deliberate creation.

**Test.** `a_device_that_has_lost_its_record_of_known_erasures_reports_the_applied_ones`.

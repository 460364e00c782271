# An erasure deletes the unsealed content of another branch

Found by the simulator.

- **Symptom:** The chunks of a saved attachment were deleted before their salvage.
- **Cause:** A successor's deletion floor passed content that it had inherited and not sealed.
- **Fix:** The floor stays below that content. Garbage has a floor of its own, because a full site otherwise cannot seal.
- **Test:** `the_deletion_floor_of_a_successor_stays_below_the_content_that_it_has_not_sealed` and `unsealed_content_does_not_delay_the_deletion_of_garbage`.

# A rehearsal's backup blocked an ordinary rebuild

A model tester found `seed_of_other_branch_blocks_rebuild`.
With every device present, the spare waited for the rehearsal's devices.

**Cause.** A seed's value selected the branch, and devices do not send a membership that is older than the spare's.

**Fix.** The seed's branch is only assumed until the first device with a history reports. A later branch is adopted only by
an order that names it, and its batches stay out of the batch log. Ignoring the seed until then was rejected, because a spare
without devices could not name them.

**Test.** `seeds::a_backup_that_a_rehearsal_has_updated_is_refused_and_does_not_mislead_a_spare`.

# `--verify` passed without a stripe of a state from before a forced recovery

A model tester of the operator's tools found it (`verify_misses_stripe_of_earlier_state`). 0.3.0 has it too.

- **Symptom.** A backup has the only copy of writes that a forced recovery gave up. One of their stripes goes missing. `--verify` and the copy at headquarters exit 0.
- **Cause.** Both required only the stripes of the newest state.
- **Fix.** A backup lists the stripes that it has stored for earlier branches. `--verify` requires them. A copy inherits the list, and fails after its update if it lacks one.
- **Tests.** `the_loss_of_a_stripe_of_an_earlier_branch_fails_the_verification_and_a_copy`, `a_backup_verifies_without_a_stripe_that_was_lost_before_the_forced_recovery`.
- **Rejected.** Requiring every stripe of such a state would fail all later backups of a site whose recovery was forced by a lost stripe.
- **Cost.** One small file. A backup of 0.3.0 gets it with its next update.
- **Wrong at first.** A stripe that was lost before the first update after the recovery counted as never stored. A second model tester found that.

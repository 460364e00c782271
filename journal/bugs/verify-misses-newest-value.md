# A backup without its newest value verified

A model tester found `verify_misses_newest_value`. `--verify` exited 0 where the
export refused.

**Cause.** Three places decided whether a copy has every write, and the verification ignored the mark's last batch.

**Fix.** All three use `copy/gaps.rs`.

**Test.** `the_verification_notices_the_loss_of_a_value_that_only_adds_batches`.

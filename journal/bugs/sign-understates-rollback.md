# Headquarters signed for a smaller loss than the real one

A model tester found `sign_understates_rollback`. `restore sign` named position 140, and
the site returned to 20.

**Cause.** The request had the sealed position of the value that it gave up.

**Fix.** It has that of the base, which the spare fetches from a device if need be, or else a lower bound. The election
adopts no value below it. The request's format is unchanged, so one from a spare of 0.3.0 still has the old position.

**Test.** `a_second_order_rolls_back_to_an_older_value_if_the_manifest_root_is_lost`.

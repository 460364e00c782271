# `check` counted fragments that repaired stores had lost

A model tester found it (case `check_after_detected_damage`). `check` exited 0
after five of seven stores were damaged, and the loss of the other two destroyed a record.

**Cause.** A repaired store inherited all listed fragments without an audit.

**Fix.** A store that is repaired, has regressed, or has failed a pull or probe counts for nothing until an audit, which
starts at once and for which `check` waits up to 3 s. A repaired store is audited on each connection, which costs it a
read of its fragments.

**Test.** `a_repaired_store_counts_only_for_the_fragments_that_it_has_confirmed`.

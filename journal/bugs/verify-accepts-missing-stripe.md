# A copy without a stripe verified

A model tester found `verify_accepts_missing_stripe`. `--verify` and an export exited 0
with 20 of 40 records.

**Cause.** A file copy's mark was ignored, because a slow transfer may copy it long after it has listed the values.

**Fix.** Each state has a mark of its own at the top level, which every program lists before the subdirectories. A copy must
have the state of its newest mark. Marks inside `values/` and `stripes/` were rejected: they vanish together with the files
that they vouch for. An index that `rsync` copies last excuses states that expired during the transfer. An update writes two
more small files.

**Test.** `a_missing_or_truncated_file_fails_the_verification_of_the_original_and_of_a_copy`, which used to require that a
copy passes, and `a_finished_transfer_verifies_although_the_state_at_its_start_has_expired`.

# A lowered cap blocked every write

Case `lowered_cap_blocks_writes`, found by a model tester. So did 8 MiB of free disk,
in `full_disk_marks_and_reserves`.

**Cause.** The outbox got only what fragments and other reserves left.

**Fix.** Its share no longer depends on them. The excess fragments stay, so the store remains above a lowered cap.

**Test.** `the_outbox_has_space_under_a_lowered_cap_and_on_a_nearly_full_disk`.

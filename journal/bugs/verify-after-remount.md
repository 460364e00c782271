# A remounted backup without stripes verified

A model tester found `verify_after_remount`. On exFAT, `--verify` and an export
used an older state and exited 0.

**Cause.** New inode numbers made the backup count as a file copy, whose missing files were excused.

**Fix.** A file copy must have the state of its newest mark, so a wrong guess no longer excuses anything of a finished
update.

**Test.** `a_missing_or_truncated_file_fails_the_verification_of_the_original_and_of_a_copy`, which used to require that a
copy passes.

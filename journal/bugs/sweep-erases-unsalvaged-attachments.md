# The sweep erased attachments that awaited salvage

Case `sweep_erases_unsalvaged_attachments`, found by the model tester of "Backup, forced recovery, salvage and erasure".

**Symptom.** A forced recovery gave up the stripe with the descriptors. A minute later the sweep erased their uploads as
unfinished.

**Cause.** It took a descriptor that is not in this log for one that does not exist.

**Fix.** Nothing is erased by age while a branch has unsalvaged ranges or an import runs. An upload from before a forced
recovery never expires, because a branch that is still unknown may have finished it. If a stripe never returns, only
`--older-than 0s` frees deleted attachments.

**Test.** `nothing_is_erased_by_age_if_the_log_may_lack_a_later_write`.

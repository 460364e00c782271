# After an upgrade, a device's writes conflicted with its own earlier ones

Case `own_writes_conflict_after_upgrade`, found by a model tester in the fix of [same_name_hides_conflict](same-name-hides-conflict.md).
A conditional patch had no effect.

**Cause.** An upgraded store owned only the writes of its last untagged producer, although each restart had started another.

**Fix.** The tag is the prefix of that producer's id, so the server finds its first write in the log. The store owns that producer's
writes, and all earlier untagged ones of its name. The lookup reads one page of each block, once for each group of writes, and only for
a record with a `put` or an untagged write after the version read.

**Test.** `an_upgraded_store_owns_the_untagged_writes_of_its_name_up_to_its_last_producer`,
`an_upgraded_store_owns_its_untagged_writes_in_the_tail_and_after_a_rebuild`.

**Rejected.** Owning every untagged write of the name would hide the later writes of a namesake that is not yet upgraded. The first
fix went up to the producer's last write, which a backlog logs late; a model tester showed that as `upgraded_store_owns_namesake_writes`. A namesake's
write from before the last producer still counts as own, as in 0.3.0: the log does not say which producers belong together.

# One legal batch blocked every seal

Case `snapshot_blocks_every_seal`, found by a model tester. After a batch
that put and then removed 970,000 nested members, every seal failed, also on a spare. An import then waited for that
seal and held all writes.

**Cause.** A snapshot was bounded by the size of its value, but also names the authors of each edited or removed member.
It exceeded the 128 MiB of a block's metadata.

**Fix.** A snapshot is omitted if it exceeds 32 MiB, or if its compressed size exceeds what admission has reserved. A
block ends once its snapshots have 32 MiB. The cost is that a read of such a record replays more entries.

**Test.** `a_record_whose_provenance_far_exceeds_its_value_is_sealed_and_rebuilt`.

**Not changed.** An import still waits for a seal that fails for another reason. The caches of states still weigh only
the value. Excluding such a state would replay the whole batch for each later edit, on the thread that all writes wait
for.

# Calibrating and freezing the default workload

## Problem

Time to ready is close to the compressed size of the history divided by the link rate. A generator whose output compresses
too well would make the rebuild look fast for no reason, and one that changes would make runs incomparable.

## Decision

Every revision is a pure function of the seed, the record's index and the revision's number. Only the schedule is
sequential. The generator therefore keeps no documents, renders in parallel, and can start in the middle of a history
without rendering what precedes it. That lets an ordinary test check the ratio and the hash at line 5,600,000 of the
full-size history. Keeping and mutating each document was not built: 3 million documents of 1.8 kB are over 5 GB.

## Result

One pass of `measure_workload` over the whole history, seed 1:

| Measure | Target | Measured |
|---|---|---|
| zstd -3 on 8 MB chunks from the middle | 4.5 to 5.2 | 5.05 |
| Bytes a write | about 1,800 | 1,826 |
| Versions a record | about 4 | 3.72 |
| Records | 3,000,000 | 2,941,306 |

The targets constrain each other: 20 GB over 3 million records at 1.8 kB is 3.7 versions. The edit count is fitted on a
sample of 4,096 records, and for this seed the 20 GB end on day 294 of 300, 2% short of the requested records.

One ratio does not show that redundancy between versions is realistic, so two more sizes were compared with those of the
experiment from which the rebuild's target was derived. Ours are extrapolated from three blocks.

| Layout | That experiment | This generator |
|---|--:|--:|
| Log order, zstd -3 | 4.1 GB | 3.96 GB |
| Log order, zstd -19 | 2.6 GB | 2.70 GB |
| Versions together, zstd -19 | 1.3 GB | 1.23 GB |

## Caveats

- The ratio is in the easier half of its range, and only seed 1 was measured at full size.
- The text is synthetic. A codec could gain more on it than on real notes, so results need the `held-out` profile and
  outside data beside them.
- `hot-key` first inherited the rule that a record's creator makes 60% of its edits, which removed most contention between
  devices. Its counter now draws an author for each write.

# One ledger of space for each device

## Problem

The budget of 0.2.0 was a dozen thresholds in admission, the planner, the placer and the merger. Each predicted what the
others would take. About 200 simulator seeds in a million stalled. The final states of eight seeds, on the released code:

| Seeds | Cause |
|---|---|
| 70987311, 91000465, 91014690, 91018656, 91018948 | The manifest had no space. Its reserve was 1/64 of a device, whatever its size. The failed publication was queued again whole, and its jobs held back the deletion floor, so nothing could be freed. |
| 91017728, 91021357 | Everything saved was sealed, but admitted batches stayed unsaved on a full ensemble. A batch cannot be withdrawn. |
| 70101949 | Offers that the pacer held did not count as waiting, so the status stayed green. |

On real processes, 120 copies of one 100 kB document reserved 80 kB and took 9 MB in the segment.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What a write reserves | Its size in the batch: no bound. Its raw size: an outbox full of one compressible write would wait for the space that it occupies itself. | Small writes count raw. Each value of a large one is compressed alone. A block is never larger than its rows under zstd, so this is a bound. Once built, a seal counts with its real size. |
| Tail fragments and stale reports | Predict each member's tail: one more model that can disagree | Reserve twice. A device's tail can take at most half of its free space. |
| The manifest's reserve | A second copy of all pages: with many small segments, a large part of a device | The root and one page. A publication without space drops the presence statistics, then halves its other edits. If nothing smaller is left, its jobs are abandoned, so the floor passes them. |
| A job without space | 15 rounds of 2 s | It ends at once. A seal first halves its batches. |
| Erasure on a full site | Reserve the largest block: with full outboxes only 8% of a cap is free, and a larger reserve would stop them from draining | Records leave 4%, and the builder ends a block at half of that. Sites with k = 24 and the default cap never reach the limit. |
| Unsaved batches without space | Step down, so that S6 copies them | They use up to half of the recovery reserve directly |
| Advice | The lacking sum: one large device ends no shortage, and repair fills five new devices of the old size with copies of the history | Try amounts on the balances until every warning ends |

## Checks

- After every step of a server, its admitted writes must be sealable. Space that a device has lost since the last
  admission is credited byte for byte. Only a departed device suspends the check, until the next admission.
- The operator decides from the stores' true contents, with unlisted fragments counted as free. Five devices with space
  make a reported shortage a violation; it used to take seven with a fifth of their cap.
- The stall check was skipped while any large write was unsaved. Now each saved chunk restarts its timer once, and only the
  device whose large write the status reports as waiting is exempt.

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

## What the first campaigns found

| Finding | Fix |
|---|---|
| A full device was marked as failed to move the ensemble. A device with space that had failed itself then ranked no higher, for a minute (8 of about 100,000 seeds). | The selection knows the space that the waiting write needs. |
| A seal that failed after its build returned to its upper bound, although admission had used the difference. | The measured size stays. |
| Each change of the ensemble stored the unsaved batches in the recovery reserve again, and blocked the next spare. | All extents share one limit. |
| On a full site, each refusal replaced the ensemble with equally full devices, before it could use its reserves. | A change for a failure must lower the number of failed members. |
| Dropping a staged merge took a new root, for which devices without a free byte had no space. | It needs only a new deletion floor. |
| With caps of 16 kB, 8% is less than a root and a page, so a full outbox could stop the seal. | The protected share has a minimum. |
| A merge that fitted only up to the bulk limit stayed narrow, and so staged, in the space of the seals. | A merge starts only if its surplus fits too. |
| A restore that had kept k fragments, and lost the decoded file, waited for one more holder. | It decodes them. |

`scarce-storage.toml`, seed 1, on the `fifo` medium, one run each: the limit on blocks raises the stored size from 84.3 to
85.0 MB. The time to ready was 16.6 s in 0.2.0, and 17.1 s with the ledger.

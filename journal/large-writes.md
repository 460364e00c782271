# Large writes are spread over batches

**Departs from the first design's rule T1**, in which a batch held whole writes and went to the ensemble after the server
had committed it to its own disk. Rule W2 also gains the outcome `refused`.

## Problem

Batches are saved in order. An incompressible write of 10 MB makes 40 MB of fragments, so in one batch it would delay
every later write by 6.4 s of a 50 Mbit/s link (computed).

## Options

| Option | Verdict |
|---|---|
| Place the value as a stripe, and log a reference | Only [for attachments](content-placement.md). It needs a rule for deleting values that were never logged. |
| Chunks in consecutive batches (chosen) | Each batch carries 64 kB of its fragments beside other devices' writes. With 600 devices, their p99 rose from 166 to 205 ms during a 10 MB write. |

## Why it is safe

- The write gets its position with its last chunk. That batch is saved only after all earlier ones, so all chunks are.
- No seal falls between two chunks, so no chunk is deleted before the whole write is in a segment.
- A successor drops an unfinished run of chunks. The write was never acknowledged, so its author offers it again.
- The server's fsync and the round to the ensemble run at the same time. Rule T2 still waits for both. If the server dies
  before its fsync, it returns in a new epoch with a new extent, so no position of an extent gets two batches.
- A write that its author's role forbids is logged as `refused`. Like a conflict, it changes nothing and blocks no outbox.

## Evidence

`pallas-sim --seeds 0..8000` found no violation. A succession interrupted a large write in only 17 seeds, so the test
`a_large_write_that_a_succession_interrupts_is_saved_whole_when_offered_again` pins that case. The server lost an unsynced
batch in 1,680 seeds.

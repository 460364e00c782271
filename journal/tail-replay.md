# Replaying and bounding the tail

The product has [stated outcomes](#stated-outcomes). The early replay and the limit are part of [a patch of 0.3.0](../experiments/timed-bursts/run), which also has the scripts named here.

## Problem

The tail was replayed on one thread after the last stripe, and its bundles were decoded on the thread that schedules the pull. A drain could
leave 640 MiB unsealed, whatever the site's size.

## Options for the replay

| Option | Result |
|---|---|
| Store the outcomes in the batches | Rejected at first, because outcomes are decided after a batch is saved. A later batch can state them, though |
| Only read the records ahead | Not built. Parsing, editing and the tail's maps would still follow the last stripe. |
| Evaluate groups of writes that share no record, each when its blocks are present | Chosen for the patch. It also makes the rest of the replay parallel. |

A segment has all versions of a key once the key lies strictly inside one present block, or once all its entries are present. That needs no
order of the stripes. The result is used only if the installed segments and the writes equal those that it was computed from.

## Results

`experiments/rebuild-cpu/run` with the cases `imported` and `overloaded`: 150 devices, 2.9 GB, two cores, a shared queue of 50 Mbit/s. Six labs
shared a 32-core virtual machine, and the builds alternated three times. The new build includes [lazy ingest](lazy-ingest.md). The
runs were stopped at ready, so the checker did not judge them.

| Load, with deaths at random times | Build | Rebuilds | Serving, s | Ready, s | Replay after the last stripe, s |
|---|---|--:|--:|--:|--:|
| 300 writes a second | 38e654e | 12 | 14.6 to 16.4 | 16.0 to 18.9 | |
| | Early replay | 12 | 13.4 to 15.0 | 15.1 to 19.3 | 0.05 to 0.14 |
| 2,000 a second for 40 to 50 s | 38e654e | 12 | 23.6 to 28.9 | 26.6 to 31.9 | |
| | Early replay | 6 | 19.6 to 21.8 | 21.7 to 23.8 | 0.7 to 3.0 |
| | And a limit of 1.4 raw bytes for each stored byte | 6 | 17.8 to 21.0 | 20.0 to 22.9 | 0.6 to 1.1 |

One spare in each of the first two rows has no time to ready, because its own death came first. Two in the third row reached the script's timeout.
The overloaded tails had 41,000 to 63,000 writes, and at most 50,000 with the limit. On the full-size reference with four cores,
4,600 writes leave 0.03 to 0.12 s of replay, against about 0.8 s of the applying thread before.

**After an overload, the worst rebuild is 19 to 23% slower than the worst under ordinary load, so the aim of 10% is missed.** At 125 B a write, the overload
adds about 6 MB to the transfer, which a seal would hardly reduce.

The new primary saved 25,000 to 48,000 writes in its first 40 s, and the old one 32,000 to 54,000. The old build had preloaded the site, so the new primary
had to compute its store again and served from compact blocks. That is the likely cause, but no run separated it.

The case `grown` has no result: its preload did not finish in 330 s.

## Options for the limit

| Option | Result |
|---|---|
| Stop all admission at the limit | Not built. A site that cannot seal would stop saving sooner. |
| Backlog turns wait for up to 30 s for a seal, from 1.4 raw bytes for each stored byte | The last row above: 1.2 s sooner on average, within the spread. The reference would get 470 MB, and could no longer defer the seals of a long drain. |
| The same from 2 raw bytes, and at least 64 MiB | Chosen, and not measured itself. It is about the longest tail above, and leaves the reference at 640 MiB. Its cost to a long drain on a small site is not measured. |

## Stated outcomes

A death 40 s into a long drain left a tail of about 100,000 writes. On a shared machine, decoding its bundles took 3.4 s of the thread that schedules the pull,
and the link was then idle for over 15 s while the tail was evaluated. A profile of the drain gave about 200 µs a write for reading the records from compact blocks, and 125 µs for
the applying thread, of which the tail's maps took a fifth.

A log entry is its change plus an outcome, and a record's state can be replayed when it is read, as it is from a segment. So a batch now lists the outcomes that were decided
since the previous list: a range of positions, and the writes in it that are not `applied`. That is about 10 bytes for an ordinary batch. Only the last few batches, atomic
batches that overwrote a value, and uploads are still evaluated. It replaces the early replay, which needed the blocks of each record.

A bundle's remainders give its positions, so the tail is recovered from those, and the blocks are decoded on other threads during the pull.

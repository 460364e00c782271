# The merge policy

## Problem

Rebuild time is stored bytes divided by goodput, and the stored size depends on how much of the history one segment spans.
These ratios are of real segments of the newest entries of the default 20 GB history (`measure_store load` and `merge`):

| Raw size of the segment | 1 MiB | 4 MiB | 16 MiB | 64 MiB | 256 MiB | 1 GiB | 4 GiB | 19.4 GB |
|---|---|---|---|---|---|---|---|---|
| Compression ratio | 9.1 | 11.6 | 14.8 | 16.6 | 24.8 | 33.4 | 44.3 | 57.2 |

Each merge places its data again. That costs link time and flash writes, and an absent device holds nothing of the result.

## Options

The production merge, placement and repair code ran through a simulated year with these ratios, growing from 2 to 20 GB,
with one seed and 2,000 sampled deaths of the server. The largest stored size is the maximum of daily samples.

```sh
cargo run --release -p pallas-placement-sim -- --devices 600 --stable 12 --days 365 --history 2GB \
    --daily-growth 48.3MB --samples 2000 --merge-policy 3%
```

| Devices, stable | Policy | Largest stored size | Merges + repairs a day | Link in the busiest week | Busiest device's writes a day | Rebuild starts at once |
|---|---|---|---|---|---|---|
| 600, 12 | time-ordered (last 91 days only) | 1,205 MB | 46 + 45 MB | 0.02% | 2 MB | 98.0% |
| 600, 12 | 12% | 381 MB | 80 + 21 MB | 0.06% | 4 MB | 100% |
| 600, 12 | 3% | 367 MB | 157 + 37 MB | 0.06% | 6 MB | 100% |
| 600, 12 | 1% | 357 MB | 366 + 78 MB | 0.12% | 13 MB | 100% |
| 150, 0 | 12% | 388 MB | 86 + 87 MB | 0.10% | 10 MB | 66.6% |
| 150, 0 | 3% | 365 MB | 160 + 159 MB | 0.10% | 14 MB | 68.4% |
| 150, 0 | 1% | 358 MB | 336 + 309 MB | 0.17% | 23 MB | 69.6% |

The last column compares policies under the placement code of that day; docs/performance.md has the current figures.

## Choice

The immutable time-ordered layout triples the rebuild, so the merged one is the default. The guess that frequent merges
would hurt coverage was wrong: a merge places data on the devices that attend now, and coverage rose slightly with the
frequency. Neither the 2% link budget nor flash is near its limit at any setting.

What limits the frequency is the age of a useful disk. After a full merge, a spare's old disk or a seed directory has no
valid stripe. At 20 GB, 3% merges every 12 days and 1% every 4, for 10 MB, or under 2 s of a rebuild. The default is 3%.
The real store holds 365 MB at the worst point of that cycle, which agrees with the simulation's 367 MB.

## What failed

- Full merges were first due at fixed history sizes, so a benchmark needed a flag to land on the worst point. They are now
  relative to the base, and a bulk load always ends just before one.
- Growth alone does not bound traffic: at 300 writes a second, 3% of 20 GB arrive in 19 minutes. Full merges therefore
  also have a budget of 0.8% of the link.
- The first simulation gave 608 MB after 91 days for 1%, 3% and 12% alike: no full merge ever ran. A merged segment
  replaces its inputs only when it survives as many device losses, up to n − k. With 12 stable devices that hold three
  fragments each, a new stripe has 72 holders and can never reach that, so small merges stayed staged and blocked the larger
  ones. The requirement now ends at the margin of the target holder count, to which narrowing may reduce any stripe anyway.

## A full merge by key range

A full merge built and placed the whole history in one job, and started again after a restart. At 100 GB that was 15 minutes of five cores, and 7 GB of fragments.

| Option | Result |
|---|---|
| Keep the staged result across epochs, and extend it | Not built. The devices would hold two copies until the end |
| Blocks of the base absorb the newer entries of their keys, and the newer segments stay until the end | Not built. Such a block has entries beyond its segment, which scans, receipts and snapshots must hide, and an erasure must still find |
| Join the inputs into one segment whose blocks overlap, then encode one key range in each step | Chosen. Each entry is stored once after every step, and a step is staged like one of a rekey. The manifest is unchanged |

A step ends with a block. Each other block that crosses that key is encoded again without the part before it. What is left is every block from the first that overlaps another or needs an
older dictionary. The steps keep erased values, because a survey that finds none would not check the new dictionary.

`measure_store load --history-bytes 6GB --indexes`, then `full-merge` on 4 cores, one run each. The machine was shared, so only processor time counts:

| | At once | By key range, in steps of 6.5 MB |
|---|--:|--:|
| Stored before; after | 104.0; 97.71 MB | 104.0; 97.72 MB |
| Largest stored size, with the staged result | 201.7 MB | 130 MB |
| Largest that a rebuild pulls | 104.0 MB | 119.3 MB |
| Processor time | 273 core-s | 314 core-s |
| The most that a restart wastes | 273 core-s | 122 core-s in the first step, then 21 |
| Peak memory | 0.82 GB | 0.84 GB |

The extra time is the remainders: up to 3.8 MB in a step, whatever its size. A server's steps have at least 64 MiB.

### At 60 GB

`experiments/large-history/run`, once, on an idle virtual machine with 8 cores and 23 GB of disk. The history has three indexes. The disk cannot hold decoded blocks, so all stay compact.

| Phase | Time | Processor time | Peak memory | Peak disk |
|---|--:|--:|--:|--:|
| Import, with the generator | 1,005 s | 4,285 core-s, 71 for each GB, against 75 at 3 and 8 GB | 2.1 GB | 14.7 GB, 24% of the input |
| Ingest of its 1,017 MB on 2 cores | 36 s; the link needs 163 s | 70 core-s | 1.1 GB | 3.7 GB |
| 35,000 reads and the three indexes, on 2 cores | 167 s | 320 core-s | 1.4 GB | |
| First step of the merge on a server of 4 cores | 382 s | 645 core-s | 2.8 GB | 3.8 GB |
| Each of the 11 ordinary steps | 52 to 83 s | 102 to 163 core-s | 2.0 GB after the restart | |
| The step after a kill, while the indexes were built again | 140 s | 534 core-s | | |
| The last step, which builds the indexes | 315 s | 594 core-s | | 4.1 GB |

The result has 972 MB, or 16.19 kB for each MB of the history, and so has the base that the import built at once. A rebuild would have pulled at most 1,156 MB.

In one run of `scenarios/full-merge.toml` on such a machine, the p99 to saved was 286 to 350 ms during the merge, and 299 ms before it. At that peak load, the link gives a merge about 0.3 MB/s, so the
first step had not been committed after 17 minutes, and 32 segments had collected. The whole merge would take about 90 minutes.

### What it costs

- The new dictionary is listed from the first step, and the old ones until the last. A rebuild in between pulls up to 15% more, and holds both in memory.
- The first step trains on the whole history, and starts again after a restart.
- A restart between the first and the last step builds the segment's indexes again, and searches wait for that.
- An erasure in the segment first finishes the merge. Checking each dictionary instead would read the whole segment in every step.
- Each step waits until it is as durable as what it replaces. On a small site that can take a shift each time.

## A merge on a busy link

In the run above, the link gave maintenance its fourteenth all the time, about 450 MB in the 16 minutes after the build. The step needed 256 MB. The log does not show who took the rest.
By count, seals took about 100 MB, and the budget of repair allows 170 MB. Reading the code showed three faults, and a test on the link's model reproduces each:

| Fault | Now |
|---|---|
| Every fragment of a repair preceded those of a merge. A repair may use 216 s of saved airtime, which is 50 minutes at the peak load | A repair gets two bytes for each byte of a merge |
| Among the flows of maintenance, the first to poll got every turn. That was a drill, so a merge or a manifest waited for its end | The flows share the airtime equally |
| Only one merge ran at a time, so a segment collected with each seal | Once a merge is still being placed after a seal interval, newer segments are merged beside it |

A merge never delayed a repair, because scans do not wait for it. It still delays narrowing, deletions and an erasure by one step.

- **Smaller steps** were not built. The first has the whole dictionary, which is 139 MB at 60 GB.
- **A larger share** for a slow merge was not built, because no idle machine was there to measure its cost to the p99. By count, a step of 64 MB takes 12 minutes at the peak
  load, and up to three times as long beside a repair.

## Tiny seals

Below the lowest tier, every third seal merged all segments again. A quiet site therefore placed up to 1 MiB for three writes. With 200 enrolled and revoked phones, a write with its seal and
that merge cost seven voters 49 kB, against 34 kB with 20 phones, and 17 kB without a merge. The first guess, that only the timing of the merges differed, was wrong.

A segment of 16 KiB now stays until the newer ones have an eighth of its size. For 5,000 seals of 200 bytes, merges read 20 instead of 833 times the data, with at most 5 segments instead of 3.

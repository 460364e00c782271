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

## Not built: a full merge by key range

A full merge still builds and places the whole history in one job, and starts again after a restart. At 100 GB that is 15 minutes of five cores, and 7 GB of fragments.

The smallest design found needs no new manifest. An erasure already rewrites one segment in committed steps, under two dictionaries. A step of a merge would replace a run of the
base's blocks with blocks that also have the newer segments' entries of those keys. The base keeps its positions until the last step, which extends them and drops the newer
segments. The blocks' metadata names the target position, so a successor can continue.

What stands in the way is that such blocks have entries beyond their segment:

- `Segment` must hide them from scans, receipts, snapshots, index runs and its check of completeness. A server of 0.4 would refuse the segment, so it needs format level 5.
- The erasure survey must still find them, or an erased value would survive in the base.
- Training reads the whole history before the first step, and would start again after a restart.

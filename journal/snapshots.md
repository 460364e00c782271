# Snapshots

## Problem

A first load was a chain of pages of 256 records, one in flight, in zstd and outside the link's classes: 37,000 cards took 22 s and 21 MB. A load that
could not fit was downloaded until it failed, and then again to measure it. A returning device got a record once for each page of the log that
changed it, up to 65 times the bytes of a first load.

## Decision

A snapshot is the same chain of answers, which the server reads ahead, encodes and sends in turns.

| Option | Why not |
|---|---|
| One state of the log, encoded whole before it is sent | The size would be exact, but reading, encoding, sending and storing could not overlap. 300 loads would hold 450 MB or 300 views, and an interrupted one could not resume on a spare |
| One confirmed read for each page, with split points from the server | A round trip and a round for each page, and a new kind of bounded query |
| **A stream of ordinary answers** | Each slice has its own position, so the phases of a load, the resumption and the checks of W4 and W5 are those of a page |

On the device a download only prefetches. The subscription still asks for one page at a time, and a slice that must wait for fetches or for
space stays where it is. Dropping the download instead would have repeated up to six pages for each outdated copy.

- **Page size.** With warm plans, blocks of 512, 1,024, 2,048 and 4,096 cards take 214, 196, 181 and 168 bytes a card, and zstd 469. The target allows 216 with
  all overhead, so a page has 4 MiB. Cold plans double the encoding time at that size, and change no size. A plan can hold a constant from the data,
  so plans are shared only within a collection, and dropped at an erasure.
- **The size** comes from reading all records once and compressing a quarter of them. That costs 25 µs a card, or 0.9 s for 37,000. Counting keys alone would
  decode the same pages of the record store. The measurement stops at the device's limit. For the cards it is 6% too low, so each load that still runs out
  of space lowers the next limit by a tenth.
- **A catch-up** scans the keys of the layers after its position, in id order. Skipping each entry that has a later one would keep the order of the log, but
  read all of it. Up to 100,000 positions behind, pushed frames do that work, with deltas.
- **Fairness.** A new snapshot goes first, and one measurement ends before the next continues. Then the least remainder gets the next page. Parts alternate on the link.
- **The first parts.** The link grants 10 kB to a device that it has not measured, and only uploads measure it. A part therefore doubles with each receipt.

## Results

`scenarios/snapshots`, release builds on a quiet machine with 32 cores, one run for each seed. No run had a violation. The earlier figures are from single runs.

| Case | Before | Now | Target |
|---|---|---|---|
| 37,000 cards, three seeds | 22 s, 21 MB | 4.6, 6.8 and 7.7 s; 6.5 to 6.7 MB | 5 s, 8 MB |
| 100,000 cards | 59 to 117 s, 48 MB | 13.2 s, 17.8 MB | |
| 300 devices with about 10,000 cards each, two seeds | 38 of 50 devices with 37,000 after 290 s | 205 and 211 s; p99 to saved 0.8 s meanwhile | 180 s |
| 400 cards after ten times as many missed increments | Up to 65 times the bytes | 0.8 times | 3 times |

On another quiet machine with 8 cores, one further seed took 5.2 s, and 208 s for the 300 loads.

## Many loads at once

Each load was read twice and encoded by itself: 200 to 250 µs a card, or 600 CPU seconds for 300 loads on four cores. Pages also went round robin, so all
loads ended together. On a slower machine that gave the collapse: the link carried 0.7 MB/s, and after 230 s every load was partly done and none finished.

| Option | Why not |
|---|---|
| A cache of encoded pages | A page must follow the request's round and have the reader's last writes (rule W4). A page of 2,048 cards also changes about once a second |
| A cached block, with the changed records beside it | Another format, and pages would have to end where the cached ones do |
| **Snapshots that wait for the same page share its jobs** | Chosen. It changes no message and no rule, and the groups grow with the overload |

A page goes to at most 16 devices of one role. In `many-loads.toml`, 49 of 85 pages had 16 after two minutes. A slower device is left behind with a reader of its own.

| Build | Machine | Median, s | Last, s | Link, Mbit/s |
|---|---|--:|--:|--:|
| Round robin, three seeds | Idle, 8 cores | 198, 203, over 230 | 208, 214, over 230 | |
| Measurements and pages alternate | The same | 162 | 71 of 300 unfinished after 230 | |
| Shared pages, least remainder first | The same | 115 | 200 | 28 to 34 |
| Before that change | Shared, at a load of 100 | Over 230 | 174 unfinished | 5 to 28 |
| After it | The same | 113 | 217 | 25 to 34 |

The two changes were not measured apart. **The 180 s are missed because of the link.** The 200 requests a second take 35 to 38% of the airtime, and the loads
about 540 MB. With the spare share's limit at 50 ms, one run used 84 to 92% of the airtime, had a median of 123 s, and had not finished after 180 s.
Pages of 8 MiB would save 7% of the bytes, for twice the memory on a phone. Beyond that, only a broadcast of the shared pages helps.

The lab loaded 24 devices at a time before its live phase, which shared almost nothing, and now loads 128. With all 420 subscribing to all patients, it needs `--scale 0.02`:
at 0.2 their caches take 34 GB.

## A single load

37,000 cards took 5.2 to 10.6 s on idle machines, and 5.3 s with shared pages. In a trace of 9.6 s on a shared machine, the size took 0.9 s, and the first page 0.9 s more.
Then pages waited, and parts of 20 ms left every 100 to 150 ms, on a link that was 60% idle. At the link's rate, the 6.6 MB would take 1.1 s.

A round that follows a part waits for it and for its own fragments, which exceeded the 30 ms at which the [spare share](link-classes.md) falls. Single runs on 8 cores, beside other labs:

| That limit | Seed 1, s | Seed 2, s |
|---|--:|--:|
| 30 ms | 6.0, 6.3 | 9.0 |
| 50 ms | 4.4 | 7.2 |
| 80 ms | 6.1 | 6.5 |

The runs scatter by over a second. Parts of 8 ms were slower. The limit now rises to 50 ms as a cell's requests fall from 500 a second to 0, and is 46 ms here.
On 8 idle cores, one seed took 7.5 s at 30 ms, 6.0 s at 50 ms and 5.7 s at 80 ms, beside other labs. Two further seeds took 4.8 and 4.6 s with the new limit, and the 300 loads 190 s instead of 198 s.
The next step is to encode the first pages during the measurement, which would save up to 0.9 s.

## What remains

- The device compares each slice with all its packs, so a load is quadratic in the number of records: 12 minutes for 2 million small ones.
- A catch-up of an index subscription from before the last full merge scans the keys of its whole collection.
- A device that returns through a server of 0.4 still polls.

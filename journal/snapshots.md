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
- **Fairness.** Snapshots alternate page by page on the threads, and part by part on the link. A new one goes first, and one measurement ends before the next continues.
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

**The single load misses its time on three of four seeds.** In a trace of the one with 6.8 s on a shared machine, the size took 1.2 s, and the first page 0.8 s more, with cold plans.
From then on pages waited, and turns of 20 ms left every 100 ms. Turns of half and of twice that size took the same total, 9.0 and 8.8 s against 8.8 s.
So the share that the link leaves to the class is the likely limit, and it follows the estimated queue. At the link's rate, the 6.6 MB would take 1.1 s.

**The 300 loads** left the link idle for their first 35 s, because all were measured before any page was read. It then carried 32 Mbit/s. Measurements and
pages now alternate. That should save most of the 35 s, and has not been measured on a quiet machine.

## What remains

- Devices with the same selection each get their own encoding, which is two thirds of the server's work.
- A catch-up of an index subscription from before the last full merge scans the keys of its whole collection.
- A device that returns through a server of 0.4 still polls.

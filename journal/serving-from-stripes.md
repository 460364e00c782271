# Serving from the stripes

Every figure is one run on an 8-core AMD EPYC virtual machine, unless it says otherwise. The machines differed by up to a
third in speed, and the versions did not alternate. No run had a violation.

## Problem

In 0.1.0 the link was the limit only with four cores and short chains of edits. CPU time by thread showed why:

| Run of 0.1.0 | Ready | Core-seconds | Of these |
|---|--:|--:|---|
| Reference, 4 cores | 68.3 s | 178 | 145 ingest, 29 network and erasure coding |
| Reference, 1 core | 189.1 s | 186 | 159 ingest, 21 network and erasure coding |
| 29 million edits of 20,000 counters | 135.8 s | 266 | 46 ingest, 102 replay for writes, 100 the same replays ahead of reads |

The counters also took 85 s to be ready after a restart, and a standby 123 s after the primary's death.

## (a) Small sections or (b) the current state apart

`experiments/current-state/run` stores a 2 GB `field` history (seed 2) whole, and split as (b) needs it. Only this stored
form of (b) was built, not a server on it.

| Entries | Trace | Stored | Decoding all values |
|---|--:|--:|--:|
| All | 2,000 MB | 33.6 MB | 10.4 core-s |
| Those that the current states depend on | 606 MB | 31.5 MB | 7.9 core-s |
| The older ones | 1,394 MB | 25.7 MB | 8.2 core-s |

The current state is 30% of the bytes, but 94% of the stored size and 76% of the decoding, because an older version is
mostly a copy. Reverse deltas could remove most of the older entries' size, but (b) would still save only a quarter of the CPU, and
history queries would wait. So (a) was chosen. It keeps the useful part of (b), snapshots, for the records whose state is
small beside their history.

The guess that (a) would delete the page files was wrong. Bulk loads, indexes and version 1 need them, and the change feed
at an old position decodes one section for each entry. The store grew by about 1,200 lines.

## Steps on the reference site

| Change | 4 cores | 1 core | Cause of what remained |
|---|--:|--:|---|
| Compact blocks with sections of 4.6 ms | 106.8 s | not ready after 180 s | The drain and the reads took 61 core-seconds each |
| Sections of 0.7 ms, small segments decoded, idle cores decode, decoded states cached (measured only together) | 64.4 s | 99.0, 116.4 s | Ready came only with the end of the drain |
| Reads no longer queue behind unapplied batches; newest first under overload; small segments pulled first | 65.0, 67.5 s | 66.7, 68.5 s | The link |

In the last step, the order of the pulls moved serving from 68 to 64 s: the 6 core-seconds of the small segments had followed
the last byte. The two changes to reads took the time from serving to ready from 30 and 48 s to 4 s. The first guess, that the
read threads were saturated, was wrong. They used 0.4 cores; each read waited over the lab's 2 s behind up to 64 batches.

A drain on one core still takes 23 to 52 s, against 16 s on four and 33 s for 0.1.0 on one.

## CPU before ready

The goal of 40 core-seconds on one core is missed: 48.5 and 61.2. Of the first, 11.5 is QUIC, 4.0 the state machine, 2.4 erasure
coding, 25.4 ingest, and 3.4 the tail's replay and the first reads. Ingest is the dictionaries, the headers of 11 million
entries, their tables, and the 3% of the history that is decoded in full.

| Option | Result |
|---|---|
| Overlapping the cache misses of the headers' timeline lookups | 45% of the ingest profile before; see [static-sections.md](static-sections.md) |
| Transparent huge pages | Ingest 42.5 to 43.8 core-seconds: no gain |
| No pass over the headers, with first keys in the stripe | Not built. It would save about 15 core-seconds that the transfer hides anyway. Without key filters each new record would decode a section, and the first read of the change feed would wait for that same pass. |

## Snapshots

| Counters | 0.1.0 | Snapshots, first codec | Faster headers |
|---|--:|--:|--:|
| Empty spare ready | 135.8 s | 31.5 s | 29.2 s |
| Core-seconds before ready | 266 | 100 | 40 |
| Ready after a restart | 85.2 s | 4.8 s | 5.0 s |
| p50 time to saved in the first 50 s of serving | 35.8 s | 67 ms | 66 ms |
| Standby ready after the primary's death | 122.6 s | 9.4 s | 9.4 s |

In the last run the standby spent 2.7 s between its election and serving, and had freed its dictionary. Keeping it gave 1.0 s, and
8.6 s from the death to ready.

Snapshots travel in the stripes. Computing them during ingest would replay every entry, and needs a record's blocks in order.
They replaced the thread that ran long replays ahead of reads, and its second cache.

## Indexes

Terms are collected for each block during the transfer. Searches were answered 0.6 s before ready on four cores, and 0.8 s after
it on two, against 11 and 15 s after it in 0.1.0. Storing the runs in stripes would have added bytes to the link.

On one core at peak load, the site was ready after 67.7 s, but searches were refused for 305 s more. The transfer left only
7 core-seconds for terms, and afterwards the low priority got 0.15 of a saturated core. Terms are therefore collected at normal
priority once the server serves. The effect of that is not measured yet.

## External values

In 0.1.0 a large chunk was a block of its own, with its key and write id, so no segment could be installed without it. Now
the entry stays in its block and only the value moves out. That also covers photos inside JSON. With 0.5 GB of `attachments`, both
versions running on one machine at the same time, ready went from 76.9 to 77.5 s and the peak RSS from 793 to 438 MB.

## Processor time of a large rebuild

A spare of four cores used 916 core-s for 100 GB, against 90 for 20 GB. The likely cause is that ingest decodes whole blocks on any idle core, for as long as the pull
lasts. Ingest no longer does that. `measure_store rebuild` of 8 GB with three indexes, one run each:

| Cores | Ingest | Core-s for each GB | Transfer of its 141 MB at 5.2 MB/s |
|---|--:|--:|--:|
| 1, so every large block stays compact | 7.9 s | 1.0 | 27 s |
| 2 | 7.0 s | 1.5 | 27 s |

At that rate 100 GB need 100 core-s of ingest during a pull of 345 s. This was not measured above 8 GB. From 33 million entries a segment has no timeline table, which may change the cost.

At 60 GB, ingest took 70 core-s for a transfer of 163 s ([merge-policy.md](merge-policy.md#at-60-gb)), so two cores keep up with 50 Mbit/s.

**They do not keep up with 300 Mbit/s.** On a shared machine, a spare of two cores pulled the 89 MB of a 5 GB history in 7.5 s, with the link 47% busy, and took 12 core-s. Ingest had 62% of them, QUIC 13%, the state machine 9%,
index terms 6%, and erasure coding and the tail 4% each. No function had over 10%. The largest are those that decode the newest 3% of the history in full. Leaving those blocks compact would move that work into the drain,
whose writes touch mostly their records.

On an idle machine, the reference at 300 Mbit/s was ready after 21.5 s on two cores, against 17 to 18 s on four. It took 33 core-s, and during the pull the cores were 84% busy and the link 68%.

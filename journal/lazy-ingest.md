# Serving before the lookup tables exist

This design is not in the product. It is part of [a patch of 0.3.0](../experiments/timed-bursts/run), which also has the scripts named here.

## Problem

At 300 Mbit/s on two cores, the reference served 6 to 8.5 s after 99% of its stripes had arrived. Ingest took 13 to 18 core-seconds, and the
tail's replay another second on one thread. Ingest decoded the header of every entry, sorted them into tables, and decoded
small segments whole. It also decoded whole blocks at normal priority whenever it guessed that a core was idle.

## Options

| Option | Result |
|---|---|
| A faster pass over the headers | Not tried again. It was [tuned for cache misses](static-sections.md), and half of it would still be too much. |
| First keys and filters in the stripes | Not built. It changes the format and adds bytes to the link. |
| Store the sections, and bisect them by their headers | Chosen. Tables and decoded forms follow at the lowest priority. |
| Index terms in the stripes | Not built, for the same reason. So on a fast link with two cores, searches are still refused for a while after ready. That time was not measured. |

An [earlier entry](serving-from-stripes.md#cpu-before-ready) rejected this for two reasons. A new record does not decode a section, only its
headers. The other reason holds: a change feed or a receipt at an old position first builds the missing tables of its segment.
Each producer's last sequence comes from the dictionary's timeline table. A segment of over 33 million entries has none, and gets its tables at ingest.

## Results

`experiments/rebuild-cpu/run`, at full size, on a 32-core AMD EPYC virtual machine. 38e654e alternated with a build that has this change, the
[early replay](tail-replay.md) and the dictionary's priority below. The runs were stopped at ready, so the checker did not judge them.

| Case | Ingest, core-s: before | After | From 99% of the stripes to serving, s: before | After | Ready, s: before | After |
|---|--:|--:|--:|--:|--:|--:|
| 300 Mbit/s, 2 cores | 18.1, 16.4, 13.0 | 5.4, 3.9, 4.1 | 8.5, 7.5, 6.0 | 2.9, 1.2, 1.1 | 25.2, 27.2, 22.6 | 27.9, 18.0, 17.6 |
| Five cells, 4 cores | 26.9, 33.2, 25.2 | 5.7, 4.4 | 1.5, 2.9, 1.1 | 0.4, 0.4 | 24.8, 25.9 | 28.7, 24.5 |
| 29 million tiny writes of 3 million records, 2 cores | 16.5 | 4.3 | 5.1 | 1.4 | 41.9 | 39.1 |
| Reference, 4 cores | | 5.2 | | 0.3 | | 73.8 |

Each first figure after the change is from a round in which the host withheld 452 core-seconds from the machine. The missing figures are
runs that reached the script's timeout, which included the copy of the site.

**The aims of 14 s and 22 s are missed.** The pull is now the limit: a tenth of the stripes had arrived after 7 s and 9 s, and 99% after 14.5 s and 22 s.

## Each change by itself

| Change | Gain |
|---|---|
| No pass over the headers | `measure_store rebuild` of 4 GB on one busy core, one run each: ingest 4.8 to 1.9 core-seconds. The first 2,359 point reads rose from 2.9 to 4.3. |
| A point read decodes a section only up to its record | Added for that rise. It should halve the decoding of a first read, but was not measured alone. |
| All parts of a dictionary are pulled first, not an eighth of the stripes | Not measured alone. It is meant for tiny writes, whose timeline table is a large part of the segment. |

## What did not gain

`tldr`, 88 MB of real pages that are stored in 6 MB, on two cores of a heavily loaded machine: serving after 3.0, 6.4 and 3.7 s before, and 4.2, 2.9 and 3.8 s after.
Ready went from 3.8, 8.3 and 5.3 s to 9.4, 7.9 and 6.9 s, and the CPU time from 2.6 to 3.5 core-seconds to 3.8 to 5.7. That build decoded whole
sections. The 1,000 sampled reads probably touch most sections of so small a history, which the idle threads then decode again.

A segment below 64 MiB is still decoded whole. Choosing sections by the compressed size instead of the raw size was not built.

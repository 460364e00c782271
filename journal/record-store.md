# The record store

This is the design of 0.1.0. [serving-from-stripes.md](serving-from-stripes.md) continues it.

## Problem

A spare must serve point reads as soon as its last stripe is verified. A columnar block takes over 100 ms to decode, so
reads need a local form, and writing it must keep up with the link: 365 MB of stripes arrive in about 62 s and expand to
20 GB. Memory must not grow with the history.

## Options

| Option | Result |
|---|---|
| SQLite or an LSM library | Not built. Stripes arrive in any order, so there is no sorted load; the tables by key, position and write id would each need random inserts or a compaction after the transfer; and a merge would rewrite rows that a library cannot swap atomically with the manifest. |
| Decode blocks on demand | Not built. Time to ready includes 1,000 uniform reads, which touch about 80% of 630 blocks. |
| One immutable file of small pages per stripe | Chosen. It has no log, no recovery and no mutable state: a file is a function of its stripe, and damage is repaired by computing it again. |

## Ingest CPU

All figures are for 20 GB, single runs on 8-core AMD EPYC virtual machines. The last three ran side by side on one machine,
with two cores each.

| Change | Core-seconds | Peak RSS | Disk |
|---|---|---|---|
| First version, two runs on another machine | 159, 177 | 0.4 to 0.5 GB | 4.3 GB |
| Larger glibc trim and mmap thresholds | 169: no gain, dropped | 0.5 GB | 4.3 GB |
| A later, faster decoder, whole blocks | 138 | 0.34 GB | 4.3 GB |
| Entries streamed into pages, file buffer reused | 130 | 0.17 GB | 4.3 GB |
| LZ4 instead of zstd -1 | 123 | 0.22 GB | 4.8 GB |

The guess that page faults from the allocator dominated the kernel's share was wrong: tuning it left the system time at
15 to 16 s. Decoding takes about 88 of the 123 core-seconds.

## Dictionaries

A large segment's blocks need its dictionary, so stripes are no longer independent. Blocking an ingest thread until the
dictionary arrives could deadlock a bounded pool, so an early block waits in a temporary file, and the puller takes the
first eighth of each segment's stripes first. On a 1 GB history the dictionary took the base from 25.7 to 17.7 MB.

## Bulk load

| Version | Staging | Building | Peak RSS |
|---|---|---|---|
| Runs of 256 MiB, 8 build workers | 114 s | 144 s | 1.76 GB |
| Runs of 128 MiB written while the next fills, 6 workers, a faster encoder | 135 s | 116 s | 1.33 GB |

The two ran on different machines, and the generator shares their cores, so they show the gain in memory and no gain from
the overlap. Smaller runs cost more filter lookups for each `patch`.

## Secondary indexes

Building three indexes takes 28 core-seconds. During ingest that would add a fifth to a rebuild on two cores, and storing
them in stripes would add bytes to the link. They are built after serving starts, at low priority. The cost is that index
queries are refused for 11 s on four cores and 15 s on two. With them the reference site was ready after 68.6 s, against
70.1 s for an earlier build without them.

# Where the time goes

The tables are the lab's `times.md`; [its README](../crates/pallas-lab/README.md#where-the-time-goes) gives the method of each figure.
All data but that of the camp's servers was on a memory file system, so the time on disk says little about a real disk.

## At full size, on machines of their own

The question for several machines: does the camp preload, rebuild and settle at full size under each policy, and where does its time go? One machine with other work
lacks the memory. Each camp took six virtual machines of 5 to 8 cores: the link and the load, the two servers, and three for the devices. The other
benchmarks were a second question, because each needs 8 idle cores; they had one such machine each. The machines' processors may differ by a factor of two.

A third question took two idle machines for over an hour: do the import, the merge and the rekey hold at full size? [merge-policy.md](merge-policy.md) and [rekey.md](rekey.md) have the answers.
A fourth repeated the rows, the camp and each policy.
A fifth asks whether the camp passes its audit, and whether `on-demand` is ready as quickly at 100 GB. Each needs four machines' memory for an hour.
A sixth runs the release's campaigns, which take 100 core-hours, and real power losses, pauses and partitions. A seventh measures the release.

### Release 0.5.0

The rows ran on seeds 64201 to 64203 with the product's code of about 119addd5, and the camps on seeds 64101 to 64103 with that of about 052edeef. Later commits changed standbys and first trials among hidden
stations, the probes of a segment's first stripes, scarce storage, preconditions after a forced recovery, and `on-demand` among hidden stations. [performance.md](../docs/performance.md) has the ranges and the limits.

0.4.0 and this release alternated on one machine for each seed, under one build of the lab, with their data on its disk:

| Seed | Ready, s: 0.4.0 | 0.5.0 | Drain, s: 0.4.0 | 0.5.0 | Spare's CPU, s: 0.4.0 | 0.5.0 | p99 to saved, ms: 0.4.0 | 0.5.0 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 64201 | 76.2 | 71.7 | 16.6 | 14.3 | 91 | 44 | 218 | 283 |
| 64202 | 74.9 | 72.5 | 14.2 | 13.4 | 94 | 46 | 231 | 292 |
| 64203, whose host delayed 1% of 0.5.0's packets by 67 ms | 75.8 | 74.3 | 17.4 | 26.2 | 101 | 58 | 220 | 1,053 |

| Row | Worst run | Target | What stands in the way |
|---|--:|--:|---|
| 50; 25; 15 Mbit/s | 74; 144; 260 s | 68; 140; 230 | The pull has 96% of the airtime, and moves 378 MB for 345 stored: [the overheads](link-rate-probes.md#results-and-what-stands-in-the-way) |
| 3 cells of 20; 300 Mbit/s; 5 cells of 150 | 61; 17; 14 s | 62; 18; 14 | Met |
| `pockets`; `adverse` with 3 hidden groups | 67; 132 s | 77; 150 | Met. The second settled in all three runs, about 320 s after ready |
| 2; 3 hidden groups; `adverse` | 85; 89; 88 s | 75; 78; 80 | [Windows, guards and collisions](link-slow-window.md#what-stands-in-the-way) |
| The camp: `full`; `records` | 1.46; 1.52 times | 1.3 | See below |
| `on-demand` at 20; 100 GB | 20; 42 s | 18; 30 | [The eager bytes, and the first reads](on-demand-restore.md#at-100-gb) |
| A long drain; its longest pause | 181; 3.0 s | 180; 2 | [The link, and the host](backlog-drain.md#what-stands-in-the-way-of-the-other-targets) |
| `apps`: p99 to saved; from ready until current | 635 ms; 39 s | 500; 30 | [The link](push.md#the-targets). Ready took 22 s with subscriptions and without |
| Two relay copies, p99 | 29, 92, 102 s | 60 | [The pace](relay.md#two-copies-within-60-s). Without relay, one run each of the reference, `adverse`, two hidden groups and the drain was at most 2% faster |
| 420 subscribers to all, p99 to saved; a first load; 300 loads | 635 ms; 5.4 s; 197 s | 700; 5; 180 | [The link](push.md#the-targets) |

The policies, in one run each unless performance.md has three. Without photos, `records` is the same as `full`.

| Ready; drain; complete copy, in s | `full` | `records` | `on-demand` |
|---|---|---|---|
| The reference | 72; 14; 70 | | 19; 20; 364 |
| `adverse` | 87; 39; 83 | 92; 44; 87 | 29; 52; 547 |
| `pockets` | 66; 5; 65 | | 14; 4; 170 |
| `departing-holders`: the first spare, and then the second | 74; 15; 72, and 153; 21; 151 | | 19; 18; none, and 101; 27; 450 |
| The camp | 901; over 410; 896 | 140; 198; hours | [Now like `records`](on-demand-restore.md#hidden-stations-copy-the-records-first) |

#### The reference, seed 64202

Ready after **72.5 s**. The limit is **55.2 s**: the 345.0 MB to copy, at 1 × 50 Mbit/s. The ratio is 1.31.

| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | Dropped packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| discovery and election | 0.6 s | 0.6 s | 7.2% | 0.0% | 11.3% | 81.5% | 77.9% | 8.3% | 635.5 kB | 547.6 kB | 2 |
| handshakes, tail and manifest | 2.5 s | 2.0 s | 11.4% | 0.0% | 14.4% | 74.2% | 93.8% | 9.2% | 2.2 MB | 1.8 MB | 5 |
| pull, until serving | 70.2 s | 67.6 s | 14.9% | 1.7% | 0.7% | 82.7% | 96.0% | 5.6% | 376.0 MB | 2.9 MB | 14 |
| first saves and reads, until ready | 72.5 s | 2.3 s | 47.0% | 0.0% | 15.2% | 37.8% | 80.0% | 9.9% | 2.2 MB | 2.4 MB | 12 |
| rest of the drain | 83.5 s | 11.1 s | 44.7% | 0.9% | 24.8% | 29.6% | 93.0% | 14.3% | 15.2 MB | 17.3 MB | 40 |

| A device | Devices | 50% | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| has joined the new epoch | 418 | 1.8 s | 2.3 s | 27.6 s | 2 were out of range, 39 waited |
| has sent its fragments | 418 | 35.5 s | 68.7 s | 70.2 s | 5 were out of range, 18 had more work, 18 waited |
| has had a write saved | 418 | 71.2 s | 71.7 s | 72.0 s; 1 never | 3 were out of range, 38 waited |
| has drained its backlog | 418 | 78.8 s | 82.1 s | 83.6 s; 2 never | 2 were out of range, 29 had more work, 10 waited |

| The first 71.7 s: until 90% of the devices have saved | Computing | On disk | Sending | Waiting |
|---|--:|--:|--:|--:|
| The server, of 4 cores | 15.7% | 1.6% | 1.6% | 81.1% |
| A connected device, of one core | 0.2% | 0.0% | 0.2% | 99.6% |

They waited for the link in 95.7% of that time, and beside an idle link in 4.3%.

| Request | Count | p50 | p99 | Unfinished |
|---|--:|--:|--:|--:|
| Time to saved | 14150 | 107.9 ms | 291.6 ms | 0 |
| Confirmed read | 18089 | 103.4 ms | 293.4 ms | 45 |

#### The camp under `full`, seed 64103

Of nine camps, four ended in their set-up, because 700 first loads took over the lab's 600 s. The runs had default uploads, and their durations were cut to 14 to 24 minutes.

Ready after **915.4 s**. The limit is **625.2 s**: the 7.0 GB to copy, at 3 × 30 Mbit/s. The ratio is 1.46.

| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | Dropped packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| discovery and election | 1.7 s | 1.7 s | 2.1% | 0.0% | 4.4% | 93.6% | 60.4% | 35.9% | 878.2 kB | 881.1 kB | 587 |
| handshakes, tail and manifest | 33.5 s | 31.8 s | 12.8% | 1.3% | 1.1% | 84.9% | 75.2% | 12.1% | 233.7 MB | 3.9 MB | 1701 |
| pull, until serving | 909.0 s | 875.5 s | 16.7% | 3.1% | 0.6% | 79.7% | 82.4% | 13.0% | 7.5 GB | 58.1 MB | 85511 |
| first saves and reads, until ready | 915.4 s | 6.4 s | 39.4% | 1.6% | 7.7% | 51.4% | 33.3% | 15.0% | 1.6 MB | 5.7 MB | 402 |
| rest of the drain (unfinished) | 1319.9 s | 404.6 s | 48.4% | 0.7% | 15.7% | 35.3% | 38.4% | 5.3% | 194.2 MB | 713.0 MB | 839 |

| A device | Devices | 50% | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| has joined the new epoch | 698 | 4.1 s | 6.1 s | 53.9 s | 11 were out of range, 40 had a slow radio, 18 waited |
| has sent its fragments | 698 | 723.4 s | 800.9 s | 906.3 s | 27 were out of range, 3 had a slow radio, 31 had more work, 8 waited |
| has had a write saved | 698 | 910.9 s | 911.9 s | 1059.0 s | 13 were out of range, 50 had a slow radio, 6 waited |
| has drained its backlog | 698 | 1055.7 s | 1136.2 s | 1313.9 s; 22 never | 35 were out of range, 2 had a slow radio, 24 had more work, 8 waited |
| has current subscriptions | 698 | 1038.3 s | 1141.0 s | 1316.4 s; 2 never | 63 were out of range, 2 had a slow radio, 4 waited |

| The first 911.9 s: until 90% of the devices have saved | Computing | On disk | Sending | Waiting |
|---|--:|--:|--:|--:|
| The server, of 4 cores | 16.6% | 3.0% | 0.6% | 79.7% |
| A connected device, of one core | 0.1% | 0.0% | 0.3% | 99.5% |

They waited for the link in 82.0% of that time, and beside an idle link in 18.0%.

| Request | Count | p50 | p99 | Unfinished |
|---|--:|--:|--:|--:|
| Time to saved | 13932 | 426.5 ms | 5275.6 ms | 1 |
| Confirmed read | 18148 | 412.9 ms | 4575.2 ms | 123 |
| Search | 635 | 441.1 ms | 4829.2 ms | 4 |
| Photo, until saved | 12 | 6451.2 ms | 1126170.6 ms | 0 |
| Download of a photo | 18 | 2592.8 ms | - | 2 |
| Lag of a subscription | 10526 | 1478.7 ms | 3360.8 ms | 0 |

The [fuller probes](small-fragments.md) gained nothing here, although they took a third off the virtual camp. The real pull has 13% of collisions and 85,000 dropped packets, and 18% of its airtime is idle,
where the virtual one has 3% and 12%. The virtual camp lacks whatever causes that, and it was not found. The last tenth of the devices took 105 s; most had more fragments or were out of range.

**The drain did not end.** The records' backlogs drained within four minutes for 90% of the devices. But the server placed photos at about 0.2 MB/s, with 38% of the airtime in use, and 125 of 224 were unfinished.
Each holds up its author's later writes, so 50,000 writes were unsaved after seven minutes, and the audit of seed 64101 gave up after 90 s without a saved write. The same ended the audit of one camp under `on-demand`.
Under `records`, whose outage is short, the site settled. The audits of seed 64103 under `full` and of seed 64101 under `records` finished, and found no wrong answer. The first had drained 11 minutes after ready, four of them without load.
The position that unfinished audits report as missing is probably a photo's, because the lab reads those positions last.

#### The camp under `records`, seed 64101

Ready after **139.6 s**. The limit is **92.1 s**: the 1.0 GB to copy, at 3 × 30 Mbit/s. The ratio is 1.52.

| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | Dropped packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| discovery and election | 1.7 s | 1.7 s | 1.7% | 0.0% | 4.7% | 93.5% | 78.6% | 45.5% | 947.0 kB | 951.0 kB | 853 |
| handshakes, tail and manifest | 30.7 s | 29.1 s | 11.2% | 1.7% | 1.2% | 85.9% | 77.9% | 13.3% | 218.1 MB | 4.1 MB | 1509 |
| pull, until serving | 135.0 s | 104.3 s | 21.7% | 2.4% | 0.9% | 75.0% | 84.7% | 10.5% | 923.4 MB | 10.7 MB | 4848 |
| first saves and reads, until ready | 139.6 s | 4.6 s | 40.1% | 0.0% | 8.7% | 51.3% | 41.4% | 17.0% | 1.5 MB | 4.7 MB | 325 |
| rest of the drain | 332.8 s | 193.2 s | 39.0% | 0.6% | 16.1% | 44.3% | 43.8% | 8.2% | 149.2 MB | 350.0 MB | 2489 |
| copy of the deferred attachments (unfinished) | 719.8 s | 387.0 s | 33.5% | 0.4% | 13.4% | 52.7% | 37.6% | 6.5% | 257.2 MB | 582.3 MB | 1936 |

| A device | Devices | 50% | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| has joined the new epoch | 698 | 3.4 s | 5.6 s | 40.7 s | 8 were out of range, 56 had a slow radio, 5 waited |
| has sent its fragments | 698 | 53.1 s | 117.0 s | 131.7 s | 4 were out of range, 8 had a slow radio, 57 had more work |
| has had a write saved | 698 | 137.2 s | 137.7 s | 219.2 s | 11 were out of range, 45 had a slow radio, 13 waited |
| has drained its backlog | 698 | 164.9 s | 187.3 s | 333.0 s | 8 were out of range, 30 had a slow radio, 20 had more work, 11 waited |
| has current subscriptions | 698 | 135.2 s | 523.2 s | 719.6 s | 69 were out of range |

| The first 137.7 s: until 90% of the devices have saved | Computing | On disk | Sending | Waiting |
|---|--:|--:|--:|--:|
| The server, of 4 cores | 19.9% | 2.2% | 1.2% | 76.7% |
| A connected device, of one core | 0.2% | 0.1% | 0.3% | 99.4% |

They waited for the link in 82.7% of that time, and beside an idle link in 17.3%.

| Request | Count | p50 | p99 | Unfinished |
|---|--:|--:|--:|--:|
| Time to saved | 14535 | 436.7 ms | 6238.2 ms | 3 |
| Confirmed read | 17916 | 418.6 ms | 4554.8 ms | 136 |
| Search | 616 | 445.2 ms | 4444.2 ms | 3 |
| Photo, until saved | 12 | 6598.7 ms | 284164.1 ms | 0 |
| Download of a photo | 18 | 1246.2 ms | 6033.4 ms | 0 |
| Lag of a subscription | 10851 | 1490.9 ms | 3369.0 ms | 0 |

### After the rate probes, the relay and the stored index terms

Commit ff9ebb49, seeds 63301 to 63303 on one preload. It lacks the later backlogs among hidden stations, the unpaced streams and the long turns of an idle copy.
0.4.0 was not run beside it. With the relay, the lab reported its host as a bottleneck in every rebuild: its emulator is late during the outage. No audited run gave a wrong answer.

| Link | Ready, s | Target | Drain, s | p99 to saved before the fault |
|---|--:|--:|--:|--:|
| 50 Mbit/s | 70.9, 71.7, 71.6 | 68 | 15 to 16 | 288 to 308 ms |
| 25 Mbit/s | 140.3, 139.7, 141.1 | 140 | 40 to 41 | 1.1 to 3.8 s |
| 15 Mbit/s | 273.8, 239.0, 263.2 | 230 | 189, 156 | The load exceeds the cell |
| 3 cells of 20 | 61.1, 60.4, 65.4 | 62 | 17 to 36 | 223 to 246 ms |
| 300 Mbit/s, with searches | 17.4, 17.7, 17.2 | 18 | 9 | 274 to 288 ms |
| 5 cells of 150, with searches | 12.0, 12.7, 11.4 | 14 | 6 to 7 | 193 to 200 ms |
| 2 hidden groups | 87.6, 94.8, 91.2 | 75 | 48 to 60 | 4.2 to 6.2 s |
| 3 hidden groups | 85.2, 85.2, 88.0 | 78 | 36 to 62 | 3.4 to 9.7 s |
| `adverse` | 85.5, **103.4**, 85.8 | 80 | 46, 126, 41 | 5.7 s, 159 s, 5.6 s |
| `adverse`, 3 hidden groups | 132.8, 131.4 | 150 | Did not settle: 631 and 4,020 unsaved writes | |
| Without the relay, seed 63301: 50 Mbit/s; `adverse` | 72.0; 85.4 | | 16; 43 | |

Three cells and two hidden groups are slower than in the earlier table, and one seed of `adverse` was congested before its fault. None of these causes was examined.

| Scenario | Result | Target |
|---|---|---|
| `on-demand.toml`: ready; complete copy; p99 meanwhile | 19.4, 21.2, 19.2 s; 341 to 359 s; 1.1 to 1.3 s | 18 s; 600 s; 1 s |
| `adverse` on demand, one seed | Serving after 21.8 s, ready after 41.7 s, complete after 524 s | |
| `departing-holders.toml`, one seed: ready on demand; its second spare; `full` | 20.0 s; 97.0 s; 72.4 s, whose second spare was not awaited | |
| `backlog --scale 0.25`: drain; pause; memory | 194, 262 s; 1.3, 1.6 s; 1.95 GB | 180 s; 2 s; 2 GB |
| The same on 2 cores; with the profile `tiny` | 241 s, pause 2.3 s; 126 s, pause 0.8 s | |
| A second death during a drain | Ready after 31.1 s against 24.2 s | 1.2 times |
| A standby's prefetch, p99 to saved | 761 ms | 400 ms |
| Two copies of a write in the reference's outage, p50 and p99 | 9 to 10 s and 95 to 98 s. With `adverse` or hidden groups, the p50 exceeds 100 s | p99 60 s |
| `apps.toml --scale 0.2`: p99 to saved; lag; current after ready | 634, 494, 622 ms; 2.5 s; 73, 34, 52 s | 500 ms; 5 s; 30 s |
| 150 subscribers to all, at scale 0.05: p99 to saved; lag | 351 to 423 ms; 13 to 16 s | 700 ms; 5 s |
| First load; 300 loads | 5.2 to 6.6 s; 197 to 198 s | 5 s; 180 s |
| `photo-uploads.toml`: p99 of the other writes | 660 to 825 ms, with most photos unfinished | 1 s |
| `photo-copy.toml`: complete copy; p99 meanwhile | 311, 326 s; 1.9, 1.6 s | 1 s |
| 100,000 photos of 40 kB under `records`: ready; without photos | 28.0 s; 14.9 s. The host then ran out of memory, so it was not audited | 5 s more |
| The camp under `full`, one seed, on a build 15 minutes older | 901.8 s, about 1.45 times its limit. Stopped before its drain | 1.3 times |

#### The reference, seed 63302

Ready after **71.7 s**. The limit is **54.6 s**: the 341.4 MB to copy, at 1 × 50 Mbit/s. The ratio is 1.31.

| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | Dropped packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| discovery and election | 0.5 s | 0.5 s | 4.3% | 0.0% | 7.7% | 88.0% | 49.6% | 4.4% | 223.0 kB | 244.8 kB | 0 |
| handshakes, tail and manifest | 4.3 s | 3.8 s | 8.1% | 0.0% | 8.7% | 83.2% | 84.4% | 7.8% | 9.4 MB | 2.2 MB | 0 |
| pull, until serving | 69.4 s | 65.1 s | 15.5% | 0.0% | 0.6% | 83.9% | 96.1% | 5.1% | 364.9 MB | 2.5 MB | 4 |
| first saves and reads, until ready | 71.7 s | 2.3 s | 54.4% | 4.1% | 15.1% | 26.4% | 78.1% | 9.2% | 1.9 MB | 2.4 MB | 5 |
| rest of the drain | 84.9 s | 13.2 s | 53.2% | 0.0% | 22.5% | 24.3% | 86.4% | 11.4% | 16.9 MB | 18.5 MB | 38 |

| A device | Devices | 50% | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| has joined the new epoch | 418 | 1.5 s | 2.3 s | 17.1 s | 4 were out of range, 37 waited |
| has sent its fragments | 418 | 36.7 s | 66.6 s | 69.4 s | 1 were out of range, 34 had more work, 6 waited |
| has had a write saved | 418 | 70.4 s | 70.9 s | 82.6 s; 1 never | 5 were out of range, 36 waited |
| has drained its backlog | 418 | 79.6 s | 82.9 s | 84.9 s; 1 never | 4 were out of range, 24 had more work, 13 waited |

| The first 70.9 s: until 90% of the devices have saved | Computing | On disk | Sending | Waiting |
|---|--:|--:|--:|--:|
| The server, of 4 cores | 16.0% | 0.1% | 1.5% | 82.3% |
| A connected device, of one core | 0.1% | 0.0% | 0.2% | 99.6% |

They waited for the link in 95.2% of that time, and beside an idle link in 4.8%.

| Request | Count | p50 | p99 | Unfinished |
|---|--:|--:|--:|--:|
| Time to saved | 14316 | 106.0 ms | 307.5 ms | 0 |
| Confirmed read | 17898 | 99.1 ms | 270.6 ms | 47 |

#### The camp under `records`, seed 63010

Commit cded7fe2, in which the later copy ranks below uploads. The backlogs drained, unlike those of the earlier run. The final reads did not finish on a coordinator that was swapping,
so the audit judged only 1,049 writes, and it reported that the log lacks position 33,059,341. Whether that is only the end of the partial read was not examined.

Ready after **164.3 s**. The limit is **105.6 s**: the 1.2 GB to copy, at 3 × 30 Mbit/s. The ratio is 1.56.

| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | Dropped packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| discovery and election | 0.8 s | 0.8 s | 8.5% | 0.0% | 2.5% | 89.0% | 29.3% | 13.7% | 305.0 kB | 220.9 kB | 15 |
| handshakes, tail and manifest | 46.4 s | 45.6 s | 17.2% | 1.6% | 1.0% | 80.2% | 82.2% | 19.6% | 347.2 MB | 5.1 MB | 3650 |
| pull, until serving | 155.0 s | 108.6 s | 39.6% | 5.0% | 1.3% | 54.1% | 86.0% | 11.8% | 965.9 MB | 15.3 MB | 5292 |
| first saves and reads, until ready | 164.3 s | 9.3 s | 97.6% | 3.2% | 8.4% | 0.0% | 54.5% | 24.3% | 4.9 MB | 9.1 MB | 2328 |
| rest of the drain | 590.5 s | 426.2 s | 44.2% | 2.1% | 13.2% | 40.4% | 47.3% | 11.4% | 349.3 MB | 634.7 MB | 15770 |
| copy of the deferred attachments (unfinished) | 779.8 s | 189.3 s | 34.9% | 1.3% | 13.0% | 50.8% | 41.5% | 8.2% | 148.0 MB | 277.4 MB | 2327 |

| A device | Devices | 50% | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| has joined the new epoch | 698 | 3.8 s | 6.2 s | 50.2 s | 6 were out of range, 18 had a slow radio, 45 waited |
| has sent its fragments | 698 | 94.7 s | 138.2 s | 151.8 s | 10 were out of range, 5 had a slow radio, 52 had more work, 2 waited |
| has had a write saved | 698 | 159.4 s | 160.1 s | 415.4 s | 17 were out of range, 20 had a slow radio, 32 waited |
| has drained its backlog | 698 | 202.6 s | 238.5 s | 590.6 s | 15 were out of range, 14 had a slow radio, 21 had more work, 19 waited |
| has current subscriptions | 698 | 322.4 s | 546.9 s | 776.5 s; 1 never | 69 were out of range |

| The first 160.1 s: until 90% of the devices have saved | Computing | On disk | Sending | Waiting |
|---|--:|--:|--:|--:|
| The server, of 4 cores | 35.0% | 4.0% | 1.4% | 59.6% |
| A connected device, of one core | 0.1% | 0.0% | 0.3% | 99.5% |

They waited for the link in 84.1% of that time, and beside an idle link in 15.9%.

### The link's rows, before those changes

`reference.toml` without its later events and with a name index, seeds 62011 to 62013 on one preload. The build had the slots for long packets, but not the
later pace at the onset of hidden stations, nor the charge for background stores. 0.4.0 was not run beside it. No finished run gave a wrong answer.

| Link | Ready, s | Target | Searches, s | Drain, s |
|---|--:|--:|--:|--:|
| 50 Mbit/s | 70.9, 71.4, 71.9 | 68 | | 13, 15, 14 |
| 25 Mbit/s | 141.9, 139.4, 143.0 | 140 | | 45, 38, 43 |
| 15 Mbit/s | 263.8, 264.8, 263.9 | 230 | | 153, 161, 166 |
| 3 cells of 20 | 57.4, 58.1, 57.9 | 62 | | 10, 10, 11 |
| 300 Mbit/s | 16.7, 18.6, 17.9 | 18, with searches | 27, 29, 29 | 12, 11, 12 |
| 5 cells of 150 | 13.4, 17.9, 12.8 | 14, with searches | 29, 40, 25 | 13, 18, 11 |
| 2 hidden groups | 87.0, 84.0 | 75 | | 149, 139 |
| 3 hidden groups | 88.3, 88.9 | 78 | | 144, 171 |
| `adverse` | 85.4, 85.7, 89.5 | 80 | | 40, 42, 43 |
| `adverse`, 3 hidden groups | 196.8, 167.0, 235.4 | 150 | | None settled |
| `pockets` | 70.1, 71.1 | 77 | | 4, 4 |

The lab reported its host as a bottleneck in 9 of these runs, among them all with five cells. In most hidden runs, the primary lost its quorum for 2 to 21 s when the load began.
[pull-overheads.md](pull-overheads.md) and [link-slots.md](link-slots.md) say what stands in the way of each row.

### The reference, seed 62013

Ready after **71.9 s**. The limit is **54.0 s**: the 337.7 MB to copy, at 1 × 50 Mbit/s. The ratio is 1.33.

| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | Dropped packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| discovery and election | 0.7 s | 0.7 s | 4.9% | 0.0% | 4.7% | 90.3% | 37.8% | 5.9% | 299.0 kB | 242.4 kB | 1 |
| handshakes, tail and manifest | 10.4 s | 9.6 s | 5.8% | 0.0% | 3.8% | 90.4% | 93.4% | 7.6% | 43.6 MB | 2.3 MB | 4 |
| pull, until serving | 69.7 s | 59.3 s | 26.4% | 0.0% | 0.6% | 73.0% | 95.9% | 6.3% | 327.0 MB | 2.3 MB | 9 |
| first saves and reads, until ready | 71.9 s | 2.2 s | 50.2% | 4.0% | 14.1% | 31.7% | 72.2% | 9.9% | 1.7 MB | 2.3 MB | 9 |
| rest of the drain | 83.5 s | 11.6 s | 42.8% | 0.0% | 23.9% | 33.3% | 90.8% | 12.6% | 15.6 MB | 17.5 MB | 41 |

| A device | Devices | 50% | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| has joined the new epoch | 418 | 1.9 s | 2.6 s | 69.8 s | 6 were out of range, 35 waited |
| has sent its fragments | 418 | 37.8 s | 68.0 s | 69.7 s | 4 were out of range, 30 had more work, 7 waited |
| has had a write saved | 418 | 70.8 s | 71.1 s | 78.4 s | 3 were out of range, 38 waited |
| has drained its backlog | 418 | 77.6 s | 80.9 s | 83.5 s; 2 never | 4 were out of range, 32 had more work, 5 waited |

| The first 71.1 s: until 90% of the devices have saved | Computing | On disk | Sending | Waiting |
|---|--:|--:|--:|--:|
| The server, of 4 cores | 24.1% | 0.1% | 1.5% | 74.3% |
| A connected device, of one core | 0.1% | 0.0% | 0.2% | 99.7% |

They waited for the link in 95.0% of that time, and beside an idle link in 5.0%.

These requests are from the first minute, before any fault.

| Request | Count | p50 | p99 | Unfinished |
|---|--:|--:|--:|--:|
| Time to saved | 14146 | 118.9 ms | 337.9 ms | 0 |
| Confirmed read | 17757 | 112.8 ms | 296.7 ms | 58 |

### The camp

One run for each policy, seed 5201, on an earlier build: without the slots, the paced verification and the background uploads. The preload took 35 minutes.
Importing 60 GB and 6 GB of photos took 13 to 16 minutes on 8 cores until its stripes were built, with 25 GB of files at the end. The servers' disks of 23 GB had no
space for decoded blocks, so both served from compact ones.

The placement first ran at 6 stripes a second, because the devices reported an access point on the unlimited link. It reached 85 once those reports were withdrawn.

#### Policy `full`

The site settled, and the audit found no violation. The machine of the link and the load was short of memory.

Ready after **928.1 s**. The limit is **623.8 s**: the 7.0 GB to copy, at 3 × 30 Mbit/s. The ratio is 1.49.

| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | Dropped packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| discovery and election | 0.6 s | 0.6 s | 6.9% | 4.8% | 2.6% | 85.6% | 30.8% | 13.0% | 458.6 kB | 229.0 kB | 45 |
| handshakes, tail and manifest | 46.4 s | 45.8 s | 20.4% | 2.7% | 0.9% | 75.9% | 82.0% | 18.7% | 345.9 MB | 4.7 MB | 5981 |
| pull, until serving | 922.4 s | 876.0 s | 21.4% | 5.7% | 0.6% | 72.3% | 82.4% | 13.6% | 7.4 GB | 62.2 MB | 88677 |
| first saves and reads, until ready | 928.1 s | 5.8 s | 44.2% | 12.1% | 9.7% | 34.0% | 35.6% | 10.2% | 2.2 MB | 6.7 MB | 109 |
| rest of the drain | 1629.7 s | 701.6 s | 40.3% | 10.2% | 15.6% | 33.9% | 48.9% | 15.2% | 333.8 MB | 1.2 GB | 49969 |

| A device | Devices | 50% | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| has joined the new epoch | 698 | 3.2 s | 5.7 s | 40.8 s | 8 were out of range, 17 had a slow radio, 44 waited |
| has sent its fragments | 698 | 719.1 s | 860.4 s | 922.0 s | 30 were out of range, 5 had a slow radio, 29 had more work, 5 waited |
| has had a write saved | 698 | 925.3 s | 927.8 s | 1017.0 s | 13 were out of range, 55 had a slow radio, 1 waited |
| has drained its backlog | 698 | 1065.4 s | 1343.8 s | 1629.8 s | 15 were out of range, 43 had a slow radio, 9 had more work, 2 waited |
| has current subscriptions | 698 | 986.8 s | 1506.9 s | 1676.3 s; 2 never | 69 were out of range |

| The first 927.8 s: until 90% of the devices have saved | Computing | On disk | Sending | Waiting |
|---|--:|--:|--:|--:|
| The server, of 4 cores | 21.5% | 5.6% | 0.7% | 72.2% |
| A connected device, of one core | 0.1% | 0.0% | 0.3% | 99.5% |

They waited for the link in 82.1% of that time, and beside an idle link in 17.9%.

These requests are from the first minute, before any fault.

| Request | Count | p50 | p99 | Unfinished |
|---|--:|--:|--:|--:|
| Time to saved | 14262 | 263.9 ms | 5279.7 ms | 0 |
| Confirmed read | 18222 | 244.4 ms | 5881.9 ms | 85 |
| Search | 602 | 279.0 ms | 10092.5 ms | 6 |
| Photo, until saved | 5 | 6098.9 ms | 995622.9 ms | 0 |
| Download of a photo | 10 | 2258.9 ms | 6058.0 ms | 0 |
| Lag of a subscription | 10227 | 1119.2 ms | 2316.3 ms | 0 |

#### Policy `records`

**It did not settle.** 32 minutes after the spare's start, 155,394 writes were unsaved on connected devices, and the run was stopped before its audit. The cause was
not examined. In the last phase the copy of the photos ran at about 1 MB/s, and 258,535 packets were dropped. Repeat it with the slots and background uploads first.

Ready after **168.1 s**. The limit is **106.4 s**: the 1.2 GB to copy, at 3 × 30 Mbit/s. The ratio is 1.58.

| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | Dropped packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| discovery and election | 0.7 s | 0.7 s | 4.3% | 0.0% | 2.1% | 93.6% | 30.8% | 14.3% | 445.7 kB | 192.4 kB | 54 |
| handshakes, tail and manifest | 48.3 s | 47.6 s | 16.0% | 1.3% | 0.9% | 81.8% | 84.7% | 17.9% | 371.3 MB | 4.9 MB | 4460 |
| pull, until serving | 162.0 s | 113.7 s | 58.4% | 3.2% | 1.5% | 36.9% | 80.2% | 8.5% | 947.6 MB | 19.2 MB | 1868 |
| first saves and reads, until ready | 168.1 s | 6.1 s | 50.2% | 6.3% | 10.8% | 32.8% | 45.9% | 15.0% | 2.7 MB | 7.7 MB | 454 |
| rest of the drain (unfinished) | 1915.2 s | 1747.1 s | 33.5% | 3.4% | 7.6% | 55.6% | 55.0% | 17.8% | 3.1 GB | 1.5 GB | 258535 |

| A device | Devices | 50% | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| has joined the new epoch | 698 | 3.9 s | 6.4 s | 45.5 s | 7 were out of range, 16 had a slow radio, 46 waited |
| has sent its fragments | 698 | 121.4 s | 149.1 s | 158.6 s | 9 were out of range, 17 had a slow radio, 43 waited |
| has had a write saved | 698 | 164.9 s | 167.5 s | 238.9 s; 1 never | 10 were out of range, 45 had a slow radio, 14 waited |
| has drained its backlog | 698 | 198.5 s | 355.4 s | 1572.5 s; 35 never | 24 were out of range, 19 had a slow radio, 13 had more work, 13 waited |
| has current subscriptions | 698 | 620.8 s | 1650.8 s | 1914.9 s; 1 never | 67 were out of range, 2 had a slow radio |

| The first 167.5 s: until 90% of the devices have saved | Computing | On disk | Sending | Waiting |
|---|--:|--:|--:|--:|
| The server, of 4 cores | 46.0% | 2.8% | 1.6% | 49.6% |
| A connected device, of one core | 0.1% | 0.0% | 0.3% | 99.5% |

They waited for the link in 80.1% of that time, and beside an idle link in 19.9%.

These requests are from the first minute, before any fault.

| Request | Count | p50 | p99 | Unfinished |
|---|--:|--:|--:|--:|
| Time to saved | 14262 | 189.8 ms | 1218.6 ms | 33 |
| Confirmed read | 18222 | 175.5 ms | 911.9 ms | 61 |
| Search | 602 | 219.0 ms | 1051.6 ms | 4 |
| Photo, until saved | 5 | 4567.0 ms | - | 1 |
| Download of a photo | 10 | 1197.1 ms | 2658.3 ms | 0 |
| Lag of a subscription | 10227 | 1099.8 ms | 2256.9 ms | 0 |

Under both policies the pull uses 80 to 85% of the airtime, and 9 to 19% of the accesses collide. The first progress is reported only after 46 s.

### The apps' benchmarks

The same build and seeds as the link's rows, unless a row says otherwise.

| Scenario | Result | Target |
|---|---|---|
| `apps.toml --scale 0.2`: p99 to saved; p99 lag | 660, 784, 477 ms; 2.4 s | 500 ms; 5 s |
| Its rebuild: ready; the same without subscriptions | 22.6, 21.3, 20.8 s; 21.2, 21.0, 20.4 s | 3 s more |
| From ready until current | 37, 66, 77 s | 30 s |
| 150 subscribers to all, one seed: p99 to saved; p99 lag | 410 ms; 11.1 s | 700 ms; 5 s |
| 420 subscribers to all | Still loading after 15 minutes on the unlimited link, and stopped | |
| First load of 37,000 cards | 5.2, 10.1, 10.6 s | 5 s |
| 300 loads at once | 208, 214 s, and **none finished within 230 s** in the third seed | 180 s |
| The same with the final order of jobs, seed 62021 | Median 162 s, and 71 unfinished after 230 s | |
| `photo-copy.toml`: complete copy; p99 to saved meanwhile | 325, 306, 344 s; 1.04, 0.96, 1.16 s | 1 s |
| The same on an idle site | 138, 132, 131 s | |
| `photo-uploads.toml`: p99 of the other writes | 0.87 s, 3.6 s, and over 1% unfinished. Over half of the photos were unfinished | 1 s |

## The reference, before the schedule for each cell

The rebuild of `reference.toml` with a name index: the server is destroyed at 15 s and the spare starts at 75 s. The machine had 32 cores
and ran nothing else. The releases alternated, on seeds 7701 to 7703 and one preload each, under one build of the lab. The two links
ran at the same time on 16 cores each. "0.5" is a development build with the timed bursts, shortly before a last change to their cost samples and probes.
No run had a violation, and the lab flagged no host.

| Link | Release | Limit, s | Ready, s | Drain, s | Longest pause, s | Spare's CPU until ready, s | Link bytes, MB |
|---|---|--:|--:|--:|--:|--:|--:|
| 50 Mbit/s | 0.4.0 | 54.4 | 75.4, 75.7, 74.6 | 13.5, 18.2, 17.4 | 1.7, 1.1, 1.1 | 96, 105, 106 | 373 to 375 |
| | 0.5 | 54.4 | 76.2, 75.9, 75.2 | 15.8, 14.6, 15.2 | 0.8, 2.0, 1.3 | 93, 100, 96 | 380 to 382 |
| 3 cells of 20 Mbit/s | 0.4.0 | 45.4 | 93.6, 88.5, 90.5 | 12.5, 13.3, 13.0 | 1.4, 0.9, 1.6 | 133, 133, 133 | 380 to 385 |
| | 0.5 | 45.4 | 87.7, 88.6, 93.6 | 13.6, 13.8, 13.2 | 1.2, 1.4, 1.6 | 130, 134, 140 | 395 to 404 |

On one cell, 0.5 was 0.2 to 0.8 s slower on every seed, and sent 2% more bytes. On three cells the difference is within the spread of the
seeds. In the third seed's pull there, 0.5 halved the dropped packets (12,673 against 25,854), but used 79% of the airtime instead of 68%.

### 0.5 at 50 Mbit/s, seed 7701

Ready after **76.2 s**. The limit is **54.4 s**: the 340.3 MB to copy, at 1 × 50 Mbit/s. The ratio is 1.40.

| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | Dropped packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| discovery and election | 0.6 s | 0.6 s | 7.6% | 0.0% | 6.2% | 86.1% | 47.7% | 5.2% | 328.7 kB | 298.0 kB | 0 |
| handshakes, tail and manifest | 13.4 s | 12.7 s | 6.3% | 0.0% | 3.0% | 90.8% | 91.8% | 7.6% | 57.4 MB | 2.4 MB | 1 |
| pull, until serving | 74.1 s | 60.7 s | 35.6% | 0.0% | 0.6% | 63.8% | 92.2% | 6.6% | 316.3 MB | 2.2 MB | 15 |
| first saves and reads, until ready | 76.2 s | 2.2 s | 39.5% | 0.0% | 17.9% | 42.6% | 85.0% | 10.5% | 1.4 MB | 2.5 MB | 11 |
| rest of the drain | 89.8 s | 13.6 s | 48.6% | 0.0% | 22.6% | 28.8% | 90.7% | 12.7% | 18.0 MB | 19.6 MB | 37 |

| A device | Devices | 50% | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| has joined the new epoch | 418 | 1.6 s | 2.3 s | 27.6 s | 4 were out of range, 37 waited |
| has sent its fragments | 418 | 42.5 s | 73.0 s | 74.1 s | 5 were out of range, 10 had more work, 26 waited |
| has had a write saved | 418 | 75.0 s | 75.5 s | 88.9 s; 1 never | 6 were out of range, 35 waited |
| has drained its backlog | 418 | 83.1 s | 88.4 s | 89.9 s; 1 never | 2 were out of range, 24 had more work, 15 waited |

| The first 75.5 s: until 90% of the devices have saved | Computing | On disk | Sending | Waiting |
|---|--:|--:|--:|--:|
| The server, of 4 cores | 30.8% | 0.0% | 1.4% | 67.8% |
| A connected device, of one core | 0.1% | 0.0% | 0.2% | 99.7% |

They waited for the link in 91.9% of that time, and beside an idle link in 8.1%. In the 15 s before the fault, the time to saved was 98 ms, and
251 ms for the slowest 1%; that p99 was 251 to 615 ms over the seeds, and 284 to 876 ms on 0.4.0.

The second phase ends when the status first reports fetched bytes. On 0.4.0 that was at 3.8 s. Here 57 MB had arrived by then, so the pull
was running, and only its first report was late; the cause was not examined. The pull has no tail: 1.1 s lie between the 90% and the last.
What stands in the way is the link, which is 92% busy and carries 5.2 of its 6.25 MB/s.

## The camp on 0.4.0, at a fifth of its size

This is one run of 0.4.0 with `--scale 0.2 --seed 41`: all 1,000 devices and the whole load, with 12 GB of history, 1.2 GB of photos and about 1,800 cards on
each subscriber. **Other work kept all cores busy in 85% of its seconds**, and 1% of the packets were over 11 ms late and 1% of the requests over 0.6 s, so
the times may be too long. It was stopped 717 s after the spare's start, with 13,182 writes unsaved on connected devices, which the lab counts as a violation. No answer was wrong.

Ready after **345.5 s**. The limit is **125.4 s**: the 1.4 GB to copy, at 3 × 30 Mbit/s. The ratio is 2.75.

| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | Dropped packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| discovery and election | 0.5 s | 0.5 s | 5.3% | 0.0% | 2.7% | 92.0% | 27.7% | 13.0% | 189.6 kB | 161.9 kB | 13 |
| handshakes, tail and manifest | 9.7 s | 9.2 s | 6.1% | 0.0% | 2.3% | 91.6% | 47.4% | 18.2% | 16.7 MB | 2.4 MB | 1139 |
| pull, until serving | 323.5 s | 313.8 s | 13.1% | 0.0% | 1.1% | 85.8% | 79.9% | 42.3% | 1.6 GB | 39.2 MB | 219845 |
| first saves and reads, until ready | 345.5 s | 22.0 s | 26.5% | 0.0% | 9.3% | 64.2% | 79.5% | 42.0% | 7.4 MB | 23.4 MB | 15973 |
| rest of the drain (unfinished) | 717.3 s | 371.8 s | 38.3% | 0.1% | 13.3% | 48.3% | 66.7% | 27.1% | 160.6 MB | 556.5 MB | 80484 |

| A device | Devices | 50% | 90% | Last | Why the last were last |
|---|--:|--:|--:|--:|---|
| has joined the new epoch | 698 | 3.9 s | 6.0 s | 81.0 s | 12 were out of range, 13 had a slow radio, 44 waited |
| has sent its fragments | 698 | 244.8 s | 294.8 s | 323.5 s | 7 were out of range, 7 had a slow radio, 48 had more work, 7 waited |
| has had a write saved | 698 | 333.7 s | 335.2 s | 492.7 s | 10 were out of range, 43 had a slow radio, 16 waited |
| has drained its backlog | 698 | 421.4 s | 566.0 s | 682.7 s; 9 never | 21 were out of range, 24 had a slow radio, 12 had more work, 12 waited |
| has current subscriptions | 698 | 680.1 s | 708.4 s | 716.2 s; 1 never | 17 were out of range, 38 had a slow radio, 14 waited |

| The first 335.2 s: until 90% of the devices have saved | Computing | On disk | Sending | Waiting |
|---|--:|--:|--:|--:|
| The server, of 4 cores | 13.1% | 0.0% | 1.4% | 85.5% |
| A connected device, of one core | 0.1% | 0.0% | 0.2% | 99.7% |

They waited for the link in 79.4% of that time, and beside an idle link in 20.6%.

### Its requests

| Request | Count | p50 | p99 | Unfinished |
|---|--:|--:|--:|--:|
| Time to saved | 14198 | 4065.3 ms | 414187.5 ms | 7 |
| Confirmed read | 17961 | 2525.2 ms | - | 804 |
| Search | 594 | 2668.5 ms | - | 25 |
| Photo, until saved | 9 | 10444.8 ms | 586154.0 ms | 0 |
| Download of a photo | 12 | 11894.8 ms | - | 2 |
| Lag of a subscription | 10391 | 1972.2 ms | 9199.6 ms | 0 |

These are from the first minute, before any fault; a write that was still waiting at the server's death includes the outage.

The camp is overloaded before anything fails: a write takes 4 s to save. In the rebuild the spare mostly waits, while 42% of the channel accesses
collide and 220,000 packets are dropped, so the cure is coordination on the link, not a faster spare. In the drain the server sends 3.5 times as much as it receives.
There is no `time_to_current_s`, because the drain never ended.

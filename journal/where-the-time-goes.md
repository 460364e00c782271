# Where the time goes

The tables are the lab's `times.md`; [its README](../crates/pallas-lab/README.md#where-the-time-goes) gives the method of each figure.
All data was on a memory file system, so the time on disk says nothing about a real disk.

## The reference, at full size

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

## The camp

The question for several machines: does the camp preload, rebuild and settle at full size under each policy, and where does its time go? One machine with other work
lacks the memory. Each site takes six machines of 8 cores: the link and the load, the two servers, and three for the devices. The rows of the link's table are a
second question, because each needs 8 idle cores for 12 minutes.

**The camp has not run at full size.** One attempt, on 0.4.0, ran out of memory on a shared machine of 125 GB after 42 minutes of preload, with 40% of the
fragments placed. The import keeps 29 GB of staged input until it commits, beside 25 GB of store and stripes and about 31 GB of fragments; the subscriptions
would add about 14 GB later. It needs about 110 GB of memory and disk together, and about 90 minutes.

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

### Requests in the camp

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

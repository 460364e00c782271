# What a pull loses beside its fragments

## Problem

One cell of 50 Mbit/s was ready after 75 to 76 s, with a limit of 54 s. The link was 92% busy, but delivered only 5.2 of its 6.25 MB/s.

## Where the airtime goes

Headers take 4.4% of a packet, losses 2% and unused parity 0.7%. So a lone sender delivers 5.8 MB/s, and 340 MB need 58.6 s.
The rest was counted from a trace of every transmission in the [virtual site](link-bursts.md#method), with 340 MB and one run each:

| Share of the steady pull | Before | After steps 2 to 4 |
|---|--:|--:|
| Aggregate frames that arrive | 85.3% | 89.6% |
| Aggregate frames that collide | 5.0% | 3.6% |
| Short packets | 2.4% | 1.8% |
| Backoff, of which a lone sender needs about 2% | 3.0% | 2.8% |
| Idle | 4.2% | 2.2% |
| Short packets that arrive, a second | 155 | 115 |
| Serving after, s | 72.9 | 70.5 |

A short packet beside a burst takes 0.2 ms, but collides with an aggregate frame of 5.5 ms about once in nine times. That makes it 0.8 ms at any rate.

## Steps

| Step | Gain |
|---|---|
| 1. A page of the manifest overtakes the open stripes | The first progress is reported after 4.8 and 8.3 s instead of 13.4 s. The page had waited behind 96 MB. It saves no time |
| 2. The pause for heartbeats delays the start of a timed turn, not its grant | Measured only with 3 and 4: 5.06 to 5.25 MB/s. The pause had lasted a round trip too long |
| 3. The heartbeats of a restore leave at once | With 2 alone, no gain beyond the spread. At 2 ms apart, most had missed the pause |
| 4. A device that hears its server's beacons sends a keep-alive after 50 s instead of 25, and a voter with heartbeats does not probe that server | Most of the gain of 2 to 4. A phone that filters broadcasts gains nothing |
| 5. The blocks of a large segment always stay compact | 69 and 72 core-s until ready instead of 93 to 100. At 300 Mbit/s, 2 cores serve after 17.3 s and 4 cores after 15.8 s. 100 GB were not run again |
| 6. A turn's duration is corrected for other turns at the learned rate, not at their cost | Virtual, with 7: 300 Mbit/s serves after 14.9 s instead of 21.1, and 5 cells of 150 after 6.8 s instead of 8.4. The learned duration had been 12 ns a byte instead of 29, and the overlapping turns gave no sample to correct it |
| 7. Grants leave up to 100 ms earlier while turns begin late | `pockets` at `--scale 0.1`, on a shared machine: the pull uses 85% of the airtime instead of 81%, and is ready after 10.8 s instead of 11.0 |

## What failed, and wrong guesses

- **Overlapping turns** by 12 or 25 ms, to close the gaps between them: 4.8 to 4.9 MB/s with and without. The idle time was in the pauses.
- **No windows for keep-alives** in a clean cell. A third fewer were sent, but each met a burst by itself: 5.04 against 5.06 MB/s. A window of 2 ms gave no gain either.
- **Letting the retry of a keep-alive pass the gate.** A probe that waits for a window times out there, and causes another. The count of QUIC's packets hardly changed.
- A variant of `pockets` whose server died while the phones were still falling asleep did not serve within 220 s. It was not examined; the scenario itself does.

## At full size

Real processes with steps 1 to 5, an outage of 30 s, and one run each on 8 of 32 cores. No run had a violation, and the lab flagged no host.

| Link | Limit, s | Serving | Ready | Target | Searches | Airtime of the pull | Collided | Spare's core-s until ready |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 50 Mbit/s, two seeds | 54 | 69.1, 69.4 | **71.3, 72.0** | 68 | 70.3, 71.0 | 96% | 6% | 69, 72 |
| `adverse` | 54 | 84.1 | **88.5** | 80 | | 90% | 7% | 39 |
| 300 Mbit/s | 9 | 15.8 | 17.2 | 18, with searches | **28.3** | 93% | 10% | 45 |
| The same on 2 cores | 9 | 17.3 | 18.9 | | 43.9 | 87% | 11% | 30 |
| 5 cells of 150 | 4 | 12.1 | 14.7 | 14, with searches | **25.3** | 46% | 6% | 44 |

A later build, also without steps 6 and 7, ran with the outage of 60 s. Each run had 8 cores to itself, and none had a violation. The lab flagged the host of those with a star.

| Link | Limit, s | Serving | Ready | Target | Searches | Drain |
|---|--:|--:|--:|--:|--:|--:|
| 50 Mbit/s, two seeds | 54 | 68.9, 69.5 | **70.9, 71.4** | 68 | 70.0, 70.3 | 13, 15 |
| 25 Mbit/s* | 108 | 138.3 | **141.9** | 140 | 141.9 | 45 |
| 15 Mbit/s | 180 | 256.5 | **263.8** | 230 | 264.2 | 153 |
| 3 cells of 20 | 45 | 55.4 | 57.4 | 62 | 56.5 | 10 |
| 300 Mbit/s | 9 | 15.3 | 16.7 | 18, with searches | **27.1** | 12 |
| 5 cells of 150* | 4 | 11.9 | 13.4 | 14, with searches | **28.6** | 13 |
| `adverse`, two seeds, the second* | 54 | 80.4, 81.7 | **85.4, 85.7** | 80 | | 40, 42 |

`pockets` has no result at full size.

## What stands in the way

### 50, 25 and 15 Mbit/s

| Part of the 71.3 s | Seconds |
|---|--:|
| 336 MB with headers, losses and parity | 58.0 |
| The election, 420 handshakes, the tail and the manifest: 13 MB had arrived after 4.8 s | 2.7 |
| Heartbeats, keep-alives, grants and repairs, with their collisions and pauses; surplus fragments; the last stripe | 8.4 |
| From serving to ready, with the link 76% busy | 2.2 |

The link carried 47 to 49 Mbit/s, but 44 in the 20 s in which every device sent one keep-alive. Each of those cost about 3 ms, because the server's
acknowledgements queue behind the burst and cause retries. The target needs both them and the heartbeats in a window that has no burst, in both directions.

At 15 Mbit/s the virtual site had suggested 234 s. It ended too early to show this: after 150 s, a restore copies the unsealed batches to the current ensemble, because two of
their holders are gone (rule S6). The spare sent 29.6 MB during that pull instead of under 3, for 36 s, outside any turn. The copy protects saved writes, so it stays. Its bytes
take 14 s, and turns would save its collisions. Before the pull, the tail takes 11 s, and ready follows 7.3 s after serving.

### `adverse`

A loss of 5% lowers a lone sender to 5.5 MB/s, which alone makes 61 s. The tail is recovered after 5.6 s instead of 3.2, because of the slow handshakes, and ready follows
4.4 s after serving. 63 turns were cancelled, about one for each device that leaves. In the virtual site, 7.7% of the pull's time collides and 5.9% is idle: each
slow device that is found makes the next 20 senders begin with a probe, which takes three packets from the server.
After the slots for slow hidden stations were added, the virtual pull fell from 4.4 to 4.0 MB/s on three seeds, with and without steps 6 and 7. Its frames suggest a false verdict of hidden stations.

### Fast links

Searches wait for the index, whose terms need every version of its collection decoded. By the threads' CPU time on five cells, ingest takes 20 core-s and the transfer 10.
The index has had only 3 when the spare serves, and then gets about a third of the four cores beside the drain; a profile on a shared machine gave it 22 core-s. That is over 52 core-s,
or 13 s of four cores, and no block can be decoded until the dictionary's 52 MB have arrived and been decoded, after about 7 s. The stripes [now have the terms](stored-terms.md). What remains before ready is the ingest's
[pass over the headers](lazy-ingest.md).

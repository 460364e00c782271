# Draining backlogs

After an outage, 420 devices hold up to 300,000 writes. In 0.2.0 they all offered them at once, in small messages, and the
server saved them in ordinary batches. On Wi-Fi, collisions and the tail's expansion then took most of the airtime.

Each figure is one run on an 8-core virtual machine that also runs the lab and all devices, on Wi-Fi unless noted. "Long" is
`scenarios/write-path/drain-long.toml --scale 0.01`, with about 290,000 queued writes. "Reference" and "adverse" are those
sites at the same scale, with about 40,000. The transport changed between some of the runs.

## Compression

`measure_segment backlogs`, on writes that follow 2 GB of the trace, in bytes and microseconds a write:

| Unit | zstd 3 | zstd 9 | Columnar block |
|---|--:|--:|--:|
| One device's turn | 286 B, 9 µs | 255 B, 37 µs | 134 B, 525 µs |
| Bundle of 500 writes | 294 B | 262 B | 137 B, 240 µs |
| Bundle of 4,000 | | | 103 B, 195 µs |
| Bundle of 16,000 | 269 B | 227 B | 89 B, 229 µs |

For turns, zstd 16 gives 241 B for 536 µs. A block would halve the uplink, but would occupy a phone's storage thread for
too long, so turns use zstd. Bundles are blocks of up to 6 MB: about 3,400 writes, at 125 B each in the lab. Larger ones
would delay new writes, which wait while a bundle is applied.

## Options

| Option | Long | Reference |
|---|--:|--:|
| 0.2.0 | not in 5 min | 102 s, 109 s |
| Turns and bundles, k = 3, over QUIC | 84 s | |
| With k = 6, over the exchange | 77 s | |
| With the exchange's early retries and probes | 90 s | 20.0 s |
| With later retries during a drain, and a queue target of 150 ms | 51 s | |
| **Chosen:** with rounds that follow the pace, and more turns for the longest backlogs | 47.8 s | 11.7 s |
| Chosen, but turns of 80 ms and rounds of 150 ms | 56.4 s | |
| Chosen, but the ordinary code of the tail | 54.6 s | |
| Chosen, but no bundles, as before `pallas site upgrade` | | 16.9 s |
| Chosen, but backlogs placed as segments | 114 s | 25.7 s |

[Segments](../experiments/backlog-segments/run) bypass the tail, but have a larger expansion: the downlink carried 173 MB
instead of 86 MB. Every later write also waits for the placement, up to 45 s, and the site is ready after 18 s.

What did not work:

- The number of senders that the airtime scheduler learns for a restore, 4 to 14, makes uploads collide with the bundles on
  the downlink. Turns are instead spaced by a multiple of their airtime, which follows the link's queue.
- Fast additive and multiplicative steps of that multiple oscillate.
- Turns that halve under a queue become too small to confirm a device's rate, and stay small.
- Switching to zstd while three bundles wait for the encoder. Those bundles are 2.4 times as large, and stall the turns. With
  20 GB, one machine took 69 s either way, and another 90 s for `long-outage.toml`, against 59 s for "long" without it.
- Announcing service to one device every 3.5 ms leaves the last ones refusing reads. Only devices with a backlog now count.

## Results

| Run | Ready after serving | Drain | 0.2.0: ready | Drain |
|---|--:|--:|--:|--:|
| Long | 2.2 s, 2.2 s | 47.8 s, 46.1 s | 19.5 s | not in 5 min |
| Long, 20 GB | 2.1 s, 2.3 s | 59.2 s, 69.2 s | | |
| `long-outage.toml` on fifo, 20 GB | 1.6 s | 52.4 s | | not in 357 s |
| Reference | 1.6 to 3.3 s | 11.7 s, 15.0 s, 17.1 s | 6.8 s, 7.1 s | 102 s, 109 s |
| Reference, 20 GB | 2.4 s | 16.6 s | | |
| Reference, with all devices on 0.2.0 | 4.4 s | 37.0 s | | |
| Adverse | 7.4 s, 8.3 s | 27.7 s, 36.6 s | 57 s | not drained |
| Real FHIR records | 2.0 s | 10.2 s | 8.0 s | 37.4 s |

In the slowest reference run, the turns took 11 s to fill the link. Their spacing now shrinks faster while the queue is empty,
which gave 14.6 s for the reference, 33.2 s for adverse and 46.5 s for long.

With 20 GB, the writes need records from all over the history, so a bundle takes 300 to 900 ms to apply, and a fifo link is
often half idle. Preparing bundles takes 65% of the server's processor time, and applying them 16%.

## Open

- A new write waits behind a bundle that is being applied.
- A successor decodes unsealed bundles on the thread of its state machine, for seconds after a long drain.
- The server needs 2.1 GB during a long drain, because the seal waits for its end.

# Turns as timed bursts, in the product

## Problem

The scheduler of 0.4.0 was right only near 50 Mbit/s. The reference was ready after 76 s at that rate, 180 s at 25 Mbit/s and about 500 s at 15,
where the queues dropped 241,000 packets. Three cells of 20 Mbit/s took 93 s, with 29% of the airtime idle.

## Method

`examples/virtual_site` of `pallas-lab` runs the real state machines, exchange, discovery and QUIC on the lab's medium, with a paused clock.
Disks and the record store are in memory, and computing takes no time. With the policy of 0.4.0, it agrees with real processes at `--scale 0.15`:

| Link, about 50 MB | Real: serving, ready, s | Virtual |
|---|--:|--:|
| 50 Mbit/s | 16.4, 18.5 | 15.5, 19.4 |
| 15 Mbit/s | 64.4, 72.6 | 51.9, 57.9 |

Every figure here is one run with 420 devices, and virtual unless it says real. Real runs shared a machine whose load average was 100 to 300.
None was confirmed on a quiet machine, and none had the full size. The virtual site has no searches, index or disk, so it says little about links above 100 Mbit/s.

## Causes

- **The cost meter was blind from about 13 to 50 Mbit/s.** The packets of an aggregate frame arrive together, and the meter took their spacing for
  the link's rate. So turns were sized for a faster link, overran, were cancelled and were requested again. It now measures the gaps between aggregates.
- **The sender limit rose too slowly with three cells.** Its trials compared periods with different turn sizes. They are now normalized, and the first come early.
- **QUIC's acknowledgements and retransmissions** [collide with the next turn](timed-bursts.md).

## Choice

A device of 0.5 sends a turn as one block of datagrams. Parity covers only the losses of the last round trip; the server asks once for the earlier ones
while the burst lasts. The grant carries a start time on the device's clock, so the delay of a grant leaves no gap. A turn lasts at most 250 ms,
or 130 ms beside other senders, because a radio discards a packet after 500 ms.

The [prototype](timed-bursts.md) had no [gate](link-gate.md), so the other packets of the site still collided with its bursts.

## Steps

| Step | Link | History, MB | Serving, ready, s |
|---|---|--:|--:|
| 0.4.0 | 50; 25; 15 Mbit/s | 50 | 15.5, 19.4; 28.3, 33.5; 51.9, 57.9 |
| 0.4.0 | 3 cells of 20; adverse | 50 | 18.0, 21.3; 23.2, 28.1 |
| Timed bursts alone | 50; 15; 3 cells of 20 | 50 | serving after 14.2; **69.4**; **21.5** |
| With the corrected meter | 15 | 50 | 44.4, 49.0 |
| | 50; 25; 300; adverse | 100 | 23.4, 27.9; 46.1, 50.1; 6.9, 9.9; 32.4, 37.1 |
| | 3 cells of 20 | 100 | serving after **49.6**: the limit stayed at 1 |
| With normalized trials | 3 cells of 20 | 100 | serving after 32.2 |
| With shared turns of 130 ms | 3 cells of 20 | 100 | 27.3, 30.3 |
| With too frequent trials, since reduced | 50 | 340 | 72.9, 77.4 |

The steady pull is 5.3 to 5.4 MB/s at 50 Mbit/s without trials, and 5.0 MB/s in the last row. It is 1.5 MB/s at 15 Mbit/s, with almost no drops,
and 4.5 MB/s with three cells of 20.

An early build took 156 s on real processes at 15 Mbit/s, twice as long as 0.4.0. Short samples reset good costs, devices without a
sample kept a stale default, and the overload passed for hidden stations. The virtual site had shown none of this, so check every change on real processes too.

Later builds, on real processes at `--scale 0.15`:

| Link | 0.4.0: serving, ready, drain, s | With bursts |
|---|--:|--:|
| 50 Mbit/s | 16.5, 18.5, 12.9 | 17.1, 19.5, 15.1 |
| 50 Mbit/s, both at once on a saturated host | 24.4, 27.1, 25.6 | 23.4, 26.4, 21.4 |
| 50 Mbit/s, half of the devices on 0.4.0 (the final build) | | 15.9, 18.0, 11.2 |
| 15 Mbit/s | 64.4, 72.6, 59.5 | 52.7, 59.1, 63.5 |

The tests in `archive/tests/airtime.rs` model only untimed turns, as devices of 0.4 send them. They failed with two settings of timed turns, which
therefore apply to timed turns only, and may cost those something too. With probes of 12.6 kB, a rebuild from mostly slow holders took 1.157 times its
optimum, against a bound of 1.15. With large first steps of the duration ratio, five cells or swapped rates took about 14 s instead of at most 13.8 and 11.3.

## What stands in the way of each target

[Cells](link-cells.md) and [the pull's overheads](pull-overheads.md) have later figures. "Estimate" extends the steady rate to the reference's 340 MB. It is no measurement.

| Link | 0.4.0, s | Target | Estimate | Obstacle |
|---|--:|--:|--:|---|
| 50 Mbit/s | 76 | 68 | 73 | About 5 s pass before the pull, and 4 s from serving to ready. Trials of the sender limit cost up to 7% |
| 25 Mbit/s | 180 | 140 | 145 | The same, with slower handshakes |
| 15 Mbit/s | 498 | 230 | 245 | Handshakes take over 10 s, and do not pass the gate |
| 3 cells of 20 | 93 | 62 | 82 | The server does not know a device's cell, so senders often share one. It needs the host's report of the frequency and BSSID, and a schedule for each cell |
| 300 Mbit/s; 5 cells of 150 | 27; 18 | 18; 14 | none | Not run on real processes, where decoding and indexing matter |
| `adverse` | 93 | 80 | none | Only the run of 100 MB above. A slow device's probe is planned at a fast device's cost |

Not run: a mixed site at other rates, `pockets.toml`, and the 200 seeds of `random.toml`.

## Weak and hidden links, on real processes

`rebuild.toml` at `--scale 0.15` (52.9 MB), with an outage of 30 s. The releases alternated on seeds 58311 to 58313, on 10 cores for each link. The load
ended about 90 s after the spare's start. The host stalled during the third run of 0.5, in which each spare also began a new election in the audit; repeat that seed.

| Link | Release | Ready, s | Drain, s | Dropped packets, thousands |
|---|---|--:|--:|--:|
| 15 Mbit/s | 0.4.0 | 64.8, 54.7, 56.4 | unfinished | 19.8, 4.4, 6.4 |
| | 0.5 | 56.9, 54.5, 70.0 | unfinished | 1.8, 1.4, 3.8 |
| 25 Mbit/s | 0.4.0 | 37.4, 31.8, 31.3 | 18, 15, 17 | 6.7, 1.7, 0.9 |
| | 0.5 | 34.7, 30.7, 33.2 | 18, 17, 33 | 0.5, 0.2, 0.2 |
| 3 hidden groups | 0.4.0 | 58.3, 57.8, 58.8 | unfinished | 35, 37, 39 |
| | 0.5 | 27.7, 26.9, 29.8 | 25, 31, 41 | 4.1, 8.3, 6.0 |

The gain with hidden groups is clear. At 15 and 25 Mbit/s the drops fall, but at this size the gain in time is within the spread of the seeds.

`apps.toml --scale 0.2`, one run on a shared machine, was ready after 26.6 s, but had not settled 700 s later. It saved about 215 writes a second, where about 230
belong to connected devices, while the link carried only about 16 Mbit/s. The cause is not known, and 0.4.0 was not compared; suspect a false verdict of hidden stations first.

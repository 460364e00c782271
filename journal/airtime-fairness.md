# Sharing airtime in service

## Problem

0.1.0 shared the write path by bytes. After the rebuild of `scenarios/adverse.toml` it never drained, and before it the
p50 and p99 of the time to saved were 350 and 1,826 ms. `poor-wifi/night-outage.toml` saved 14 writes a second.

## Options

| Option | Verdict |
|---|---|
| Credit of zero, and a later message that renews it | Rejected: a reordered message could stop a device for good. |
| A token bucket with one common rate for each device | Rejected: a busy fast device needs more than the fair share while 84 slow ones are behind. |
| Hold requests on the server in three classes, and release them at a rate that follows the queue | Chosen. It needs one flag in an offer. |

## What failed on the way

Single runs of `poor-wifi/slow-backlogs.toml`; p99 of the fast groups while the slow devices are behind.

| Version | p99 | Cause |
|---|--:|---|
| First | Over 23 s | Slow devices spent unused credit at once, and each late message sent a copy and eight probes, which kept the queue full. |
| Slow devices get no credit in advance and send no copies | 505 to 649 ms | A standing queue of 20 ms, with slow bursts on top. |
| A queue of 10 ms; two hedges in a row | 346 to 375 ms | What remains is loss in bursts. |

At night the queue stayed full even so. The unloaded round trip was measured again after each change of the ensemble, and
so included the queue. With a bound on it, the site saves about 115 writes a second, which is all that its present devices issue.

## Channel accesses

The goal was half of the 3,840 packets a second at peak load. It is missed: the count is unchanged. Half of a request's
packets are QUIC acknowledgements, whose delay quinn caps at the larger of 25 ms and the round trip. A delay of 25 ms instead
of 15 saved about 3% of the packets and raised p99 from 160 to 185 ms, so it was reverted. Rounds now slow down on a
congested link. A cell with a queue for each station and a fifth of slow ones is still saturated at peak load. Halving needs
requests and replies that acknowledge each other, which needs a change to quinn.

## After a partition

The server gave up idle voters after 4 s, while they still believed in their connections. It now sends them a beacon that
makes them test those. In `write-path/outages.toml`, the pause beyond an outage of 8 s fell from 5.9 to 1.3 s.

# One transmit gate, and frames for hidden stations

## Problem

With three hidden groups of fast phones, 0.4.0 collapsed without any fault: a read or write took 7.0 s at the median, and 2,055 were never answered.
The server lost its quorum. [Polling](uplink-polling.md) and [slots](uplink-slots.md) had been added beside the scheduler, and left out QUIC and discovery.

The figures are single runs of the [virtual site](link-bursts.md#method), unless they say real.

## Choice

- **One gate.** Every datagram to a connected server passes it. A trailer on each of the server's packets configures it, so the policy can change without a release for phones.
- **Detection.** The server sums the loss of short packets beyond that of bursts plus 6%, and concludes at 50 packets. A fixed threshold on the loss rate gave false
  verdicts. A paced cell yields no evidence, so a verdict expires after 60 s, and lasts five times longer each time that it returns, up to 2 h.
- **Pace.** It follows the share of late packets, with a target of 0.3. Lateness against the minimum delay of a long window stayed high after a change of the round trip.
- **Frames.** Short packets share a window, and turns get the rest: 22 of 500 ms in a restore, and 62 of 100 ms in service. In a clean cell, frames cost
  a rebuild 3% (35.5 against 34.6 s), so only hidden cells have them.
- **No synchronized replies.** Heartbeats are spread, the replies to a broadcast get slots, and keep-alives have a random phase.
- **Any packet of the exchange proves that a voter is alive**, so a queue of requests costs no quorum.

## Service

420 devices, and 600 requests a second.

| Cell | Variant | p50, ms | p99, ms | Target |
|---|---|--:|--:|---|
| 3 hidden groups | 0.4.0 | 7,046 | collapses | |
| | Gate and pace, without seals | 89 | 937 | |
| | The same, during seals | 591 | 4,673 | |
| | With frames | 170 to 215 | 800 to 1,350 | 250 and 700 |
| | With a late share of 0.12 | 630 to 790 | | |
| | 20 to 40 s after 1,800 requests a second fell to 300 | 147 | 4,645 | normal after 30 s |
| | Real processes on a saturated host, from the first second of load | 372 | 6,705 | |
| `adverse` | | 104 | 881 | p99 2,000 |
| 15 Mbit/s | | 374 | 1,421 | |

At 1,800 requests a second, the hidden cell gave 1,139 answers a second; the target is 900. No hidden run of fast phones lost its quorum.

## Rebuild with three hidden groups

| Step | History, MB | Serving, ready, s |
|---|--:|--:|
| 0.4.0 | 50 | 21.0, 43.0; then the service collapsed |
| Bursts alone | 50 | serving after 32.6 |
| Frames, detected late | 150 | serving after 52.6 |
| Earlier detection | 150 | serving after 46.0 |
| The acknowledgements of a membership overflow the window | 150 | serving after 63.2 |
| Slots for replies | 150 | 42.5, 48.2 |
| A window of 22 ms, a guard of 6 ms and grants 50 ms ahead | 150 | 42.0, 48.5 |
| Frames of 800 ms (not kept) | 150 | serving after 41.7 |
| Real processes, `--scale 0.15` | 53 | 24.4, 29.6; drained in 30 |

The steady pull is about 4.4 MB/s. Two groups served 100 MB after 28.7 s, and were ready after 33.9 s.

A site with at least 10% of devices of 0.4 gets no frames. Slow and hidden phones still collapsed with this design; [slots](link-slots.md) followed.

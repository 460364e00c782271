# A second medium for the lab

## Problem

The lab's link was one FIFO queue. In ns-3's model of an 802.11n cell, each station has its own queue, the fixed cost is per
channel access, and 200 saturated stations get 15.7 Mbit/s where one gets 53.7. A scheduler tuned on the FIFO link could
depend on an order of arrival that no real cell has.

## Options

| Option | Result |
|---|---|
| Run ns-3 in the loop | Not built. It takes about 10 s to simulate 7 s of 64 stations, and the lab has 600. |
| Scale the FIFO's rate by a table of station counts | Not built. It would match the goodput but not the order of arrival, which is what a cost estimate sees. |
| Simulate the backoff slot by slot | Chosen. Each access costs O(log stations). |

## Calibration

The timing constants come from the standard. The reference is 36 goodput figures from ns-3.37: 1 to 200 stations, saturated
or pulled, with and without slow stations and RTS/CTS. Only the saturated cells without RTS/CTS depended on a choice, the
number of failures in a row after which the contention window returns to its minimum:

| Mbit/s | 64 stations | 64, a fifth slow | 200 | 200, a fifth slow |
|---|--:|--:|--:|--:|
| ns-3 | 26.7 | 19.1 | 15.7 | 12.4 |
| Never | 26.3 | 23.2 | 17.3 | 14.7 |
| After 12 | 26.5 | 22.9 | 17.4 | 14.3 |
| After 10 | 26.2 | 21.9 | 16.6 | 14.3 |
| After 8, one attempt and seven retries (chosen) | 25.2 | 21.6 | 15.0 | 12.5 |

35 of the 36 figures are then within 10%. The other is 13% above ns-3's single run. Five ns-3 runs of that cell gave 19.1,
19.4, 20.6, 22.2 and 18.0, so the test compares with their mean, from which the model differs by 9%.

`link.loss` stays a loss that the transport sees. Hiding it behind link-layer retries would have made every scenario easier
on this medium.

## Hidden stations and several cells (0.3.0)

Each group of stations now has its own backoff clock, and a transmission's outcome is decided at its end, frame by frame. The
reference is 24 more ns-3 figures, for paced and granted pulls in a clean cell, with three hidden groups, and with slow stations
and 10% frame errors as well ("worst"). The granted rows of 256 KiB and more matched at once. The others needed rules that were
read from ns-3's transmission traces. Each row adds one rule to those above it; all figures are Mbit/s.

| Rule | Paced, hidden | Paced with RTS, worst | 200 saturated stations |
|---|--:|--:|--:|
| ns-3 | 18.8 | 26.2 | 15.7 |
| First version | 7.8 | 33.6 | 14.2 |
| Block ACK requests keep their contention window; a hidden group can miss a CTS | 16.0 | 31.0 | 17.9 |
| EDCA decrements the backoff once more for each busy period | 15.7 | 31.1 | 15.5 |
| Lone frames, and frames behind an RTS, are dropped after 7 attempts | 15.8 | 29.2 | 15.5 |
| A block ACK does not reset the retry count | 16.5 | 28.6 | 15.5 |
| Interference after the first 4 µs does not destroy a preamble | 17.9 | 28.5 | 15.5 |

So the reset after 8 failures, chosen above, was a wrong guess that compensated for the missing EDCA decrement. All 60 figures are
now within 10%; the largest deviation of the new ones is 9%.

- **Where the delay lies.** The lab added half a round trip after the transmission, and ns-3 before it. Turns of phones with
  different round trips then overlap on the air although they arrive in sequence, so the lab now does as ns-3 does.
- **A phone's send queue** held 100 ms, and dropped the last 40% of a burst of 1 MB. It now holds 1,000 packets for 500 ms, as in
  ns-3 and in a Linux interface queue. A real socket also blocks its sender, which a relay on loopback cannot imitate.
- **The relay** delivered all 210,000 packets of unpaced 1 MB bursts in five cells, at 239 Mbit/s and at most 0.7 ms late
  (`cargo run --release --example measure_relay`).
- **The subnet sweep** is not charged. The lab's nodes do not sweep, because they may address only the relay.
- **Not calibrated:** ns-3's handshake pattern.
- **The service pattern** was compared once, with three seeds and without tuning. It is not within 10%. In a clean cell the medium
  bears up to 100 requests a second more than ns-3, and with hidden groups half as many or fewer:

| Highest rate with a p99 under 250 ms, in steps of 100 a second | Clean | ns-3 | Hidden | ns-3 |
|---|--:|--:|--:|--:|
| Transport acknowledgements, two slow replicas | 500 to 600 | 500 | 0 to 100 | 200 |
| No slow replica | 700 to 800 | 700 | 0 to 100 | 200 |
| No slow replica, no transport acknowledgements | 900 to 1,100 | 1,000 | 100 to 200 | 400 |

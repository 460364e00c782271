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

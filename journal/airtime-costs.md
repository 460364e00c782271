# Learning each device's cost per byte

## Problem

0.1.0 charged a response the gap before it, which separated slow stations only in part. `scenarios/adverse.toml` took
257 s, `poor-wifi/slow-fifth.toml` 412 s, and `poor-wifi/night-outage.toml` was not ready after 1,060 s.

Each figure here is one run on an 8-core virtual machine. "Small" is the scenario with 3 GB of history (56 MB, 9.0 s of
the link), a failure at 40 s and a spare at 55 s. The steps were measured in sequence, several changes at a time.

## Options

| Signal | Verdict |
|---|---|
| Latency of a response | Rejected: on one shared queue it is the same for all senders. |
| Regression of the link's throughput on who is sending | Not built: hundreds of unknowns need tens of seconds. |
| The rate that the phone's operating system reports | Not built: iOS has none, and it ignores retries. |
| Packet spacing at the socket | Not built: a lost packet looks like a slow one. |
| Packet spacing by stream offset, from unordered reads | Chosen. True rates of 2, 6 and 12 Mbit/s read 1.8 to 2.0, 5 to 7 and 10 to 13. |

## Steps

| Step | Small adverse | Small slow-fifth | What went wrong |
|---|--:|--:|---|
| The densest run of each message is the cost | 34.7 s | 48.4 s | An overflowing queue admits one packet of a burst. The rest follow a timeout later, so fast devices read 80 kbit/s and were never asked again. |
| Runs with pauses are only upper bounds; the window follows the queue; devices report the last server's verdict; slow voters get values last | 27.4 s | 20.8 s | At full size, adverse served only after about 140 s. A gap of one round trip still counted as airtime, and one outlier excluded a device from the pull, so ever fewer fast ones were left. |
| A pause is three quarters of a round trip, or one dominant gap; an outlier only shortens the next request | 25.7 s | 25.9 s | First writes and reads overflowed the queue. Full-size adverse: 87.0 s, of which the link idled 11 s while 2 cores decoded. |
| Handshakes spread by the site's airtime; slow devices told later that the site serves | 24.7 s | 19.7 s | |

In small adverse, 6 to 8 s are decoding on 2 cores, with the record store of 0.1.0.

The certificate omits the voter sets that a device already has, which is 3 of its 5 kB.

## Rates that change

When the fast and the slow half of `swapped-rates.toml` swap, the 240 ms in flight become 6 s, and a response cannot be
cancelled. The first scheduler replaced each stalled request with another of full size, and had not recovered after 40 s.
Sending only short ranges after 8 stalls in a row let it finish: 83.6 s to serving, for an optimum of 42.7 s.

## A queue for each station

Without RTS/CTS the pull reaches half of the cell's rate, because each collision wastes a whole aggregate.
`restore/plain.toml --scale 0.5 --set link.medium=wifi`, uplink in Mbit/s:

| Variant | Rate | Accesses a second | Collisions a second |
|---|--:|--:|--:|
| Chosen | 26.1 | 1,398 | 213 |
| Window of 45 ms | 27.9 | 1,175 | 123 |
| Congestion window of 128 kB, every 32nd packet acknowledged | 27.9 | 991 | 174 |
| Both, with a window of 50 ms | 29.3 | 988 | 122 |
| Chosen, with `link.rts=true` | 36.4 | | |

The short window cannot fill a link with round trips of 80 ms, and the large congestion window lets one slow station fill
a shared queue, so neither was kept. quinn paces in bursts of ten packets, so a response always takes several accesses.

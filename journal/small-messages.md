# Carrying peak load on Wi-Fi

## Problem

300 writes and 300 reads a second took 98% of a cell. The targets were 50% and a p99 of 200 ms, and 400 ms at twice the
load or in adverse conditions. A channel access costs about 210 µs and a byte 0.15 µs, so half a cell holds about 1,600
accesses beside 9 Mbit/s. With every message on a QUIC stream:

| Message | Per second | Bytes each | Mbit/s |
|---|--:|--:|--:|
| `Append`; `Appended` | 310 each | 2,069; 14 | 5.2 |
| Read; its answer | 310 each | 69; 1,133 | 3.0 |
| Offer; its receipt | 237; 209 | 1,056; 30 | 2.1 |
| Link probes; fragments of seals | 8; 6 | 9,249; 13,232 | 1.2 |
| Heartbeats, values, notices and their answers | 110 | | 0.2 |
| Headers, acknowledgements, hedges, retransmissions | 2,200 accesses | | 4.0 |

## Result

Each run is 80 s of `reference.toml` or `adverse.toml` without its events, at `--scale 0.01` on eight cores. It starts two
seconds after a server's start, so it includes measuring every link. The FHIR rows put the resources of the SMART sample in
random order on 600 devices with the generator's skew. Seeds 1 to 3, alternating with 0.2.0 unless it has one figure. No run
had a violation. ∞ means that over 1% of the writes, or half for a median, were unfinished.

| Load | Release | Saved p50, ms | Saved p99, ms | Airtime, % | Mbit/s | Accesses a second |
|---|---|---|---|---|---|---|
| Reference | 0.2.0 | 129 to 143 | 1,641, ∞, ∞ | 98 to 99 | 16.0 | 3,790 |
| | 0.3.0 | 82 to 93 | 233, 252, 222 | 56 to 57 | 9.5 | 2,020 |
| The same for 300 s, one run | 0.3.0 | 82 | 210 | 55 | 9.1 | 1,980 |
| FHIR | 0.2.0 | 82 to 89 | 1,108, 962, 1,320 | 85 to 87 | 9.0 | 3,860 |
| | 0.3.0 | 77 to 93 | 233, 223, 259 | 46 to 47 | 5.1 | 1,940 |
| Twice the load | 0.2.0 | ∞ | ∞ | 100 | 15.0 | 4,110 |
| | 0.3.0 | 147 to 172 | 940, 1,046, 1,032 | 91 to 94 | 16.7 | 3,280 |
| Adverse | 0.2.0 | ∞ | ∞ | 100 | 9.4 | 2,290 |
| | 0.3.0 | 164 to 235 | 5,341, 13,492, 2,961 | 78 to 79 | 9.7 | 2,000 |
| 4 writes and 4 reads a second, two seeds | 0.2.0 | 59, 65 | 275, 234 | 14 | 1.5 | 560 |
| | 0.3.0 | 63, 60 | 423, 279 | 9 | 1.1 | 360 |

The latency targets are all missed, and the airtime target is met only on FHIR. Between seals and after the first probes,
the reference takes 51 to 53% with a p99 near 200 ms. At 2% loss, 4% of the requests need a retry, which sets the p99.
The adverse site is overloaded in its first 10 s, while histories are empty and slow members undetected, and again by
seals; its fast devices wait about as long as the slow ones.

On the nearly idle link the median is unchanged, but a lost packet costs more than it did with hedging. That p99, of only
about 300 writes, was 329 and 605 ms while devices kept the server's last announced service time for ever. It now expires
after 5 s. The other rows precede that change; with it, seed 1 had 264 ms, and 1,421 ms at twice the load.

Devices outside the ensemble and the voters write the same 0.5 GB of flash a day, and send 102,000 packets instead of
238,000. In `small/sleeping-phones.toml`, members wrote 3.0 GB instead of 3.1, and sleeping phones were awake as long. Its
median time to saved rose from 124 to 132 ms, in one run each.

## Each change by itself

Single runs of the reference.

| Without | Saved p99, ms | Airtime, % | Mbit/s |
|---|---|---|---|
| Nothing | 233 | 56 | 9.4 |
| The exchange and its compression (an earlier build, which had 289 ms and 59% with them) | 1,766 | 92 | 14.0 |
| Compression against the connection's history | 271 | 63 | 12.3 |
| k = 4 and w = 9 of 12, instead of 3 and 8 | 227 | 60 | 11.0 |
| Sustained rounds 40 ms apart, instead of 25 | 195 | 64 | 10.1 |

Rounds of 25 ms would meet the latency target, but the cell degrades from about 80%, so the margin is worth more.

**The exchange.** QUIC acknowledges a request and its reply, and quinn caps the delay at 25 ms or one round trip, which is
less than a round. Its datagrams are acknowledged too. A patched quinn could wait longer, but would then also retransmit
that much later. Small messages therefore travel as datagrams under keys from the TLS exporter, and only the requester
retries. This replaces hedging.

**The code.** Both codes leave a saved batch five holders beyond k, and a spare needs 9 members with either. Saving now pauses
for an ensemble change at four absent members instead of five, and a forced recovery needs four members instead of three.

**Compression.** Bytes per write, offline:

| | Generator | FHIR |
|---|--:|--:|
| Uncompressed | 1,738 | 943 |
| zstd -3 | 992 | 482 |
| With a site dictionary of 64 KiB, not counting its transfer of 23 or 14 kB to each device | 443 | 126 |
| zstd -6 after the device's last 32 KiB, in its first and second minute (chosen) | 396, 334 | 225, 183 |
| The same with 64 KiB | 386, 315 | 221, 174 |
| A batch of 12 at levels 3 and 15 | 621, 574 | 241, 229 |
| That batch with the dictionary | 409 | 106 |

A site dictionary is made of pieces of records, so it would show them to every role and outlive an erasure. The history
also makes "unchanged" answers unnecessary for recent records, which take under 50 bytes. A dictionary for batches alone
would save about 1.4 Mbit/s more. It is not built: tail recovery, salvage and offline export would all depend on it.

## What failed

- **Retries one round trip apart, with all unacknowledged segments**, collapsed the cell in its first second. The access
  point gets the channel no more often than each station, so its replies starved. A retry now repeats one segment and backs
  off, and a stalled device holds its new requests.
- **Timeouts from a connection's last latency** mistook each loss for congestion. Packets now carry timestamps and the
  server's service time.
- **Delivery in order** made a member miss several rounds for one lost packet. Rounds may now overtake.
- **Sending each round to 10 of 12 members**, in rotation, saved 2.5 points of airtime but added 9 ms to the median.
- **Rounds of 80 ms** at twice the load took 88% of the airtime instead of 94%, with a p50 of 602 ms instead of 322.
- **Bursts** caused most of the tail: ten link probes at once, 128 pings, 32 notices in a tick, a seal at a quarter of the
  link, and 63 copies of a register value. They are now spread out, replaced by the exchange's round trips, or compressed.
  These changes were measured only together: at twice the load, p99 after the first 4 s fell from 2.3 s to 0.9 s.

## Earlier retries

The case `steady` of `experiments/wifi-service/run`, in its first 25 s and in the next 30 s. The build with earlier retries
also had [polling](uplink-polling.md), which never started.

| The first retry waits for this percentile of the service time | Saved p99, ms | Airtime, % | Mbit/s |
|---|---|---|---|
| 97.5, one run (kept) | 245, then 197 | 58, then 55 | 10.2, then 9.3 |
| 86, two runs | 229 to 237, then 188 to 189 | 59, then 56 to 57 | 10.2 to 10.3, then 9.4 to 9.5 |

One run is too little to show a gain of 4%, and the airtime is further from its target than the latency.

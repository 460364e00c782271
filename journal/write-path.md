# Closing the distance to the write path's roofline

[docs/performance.md](../docs/performance.md#writes-and-reads) has the current figures. The figures here are
single runs of 20 to 120 s, with 600 devices on the reference link, so differences of under 5 ms are noise. The changes
were measured in sequence, not alternately.

## Latency at the reference load

| Change | Read p50, ms | Read p99, ms |
|---|---|---|
| First build: a round every half round trip | 70 | 564 |
| Hedged small messages, and a round every 25 ms (9% fewer packets) | 74 | 161 |
| That, and an ensemble of near devices | 67 | 161 |
| Hedging, and a congestion window of at least 30 kB, without a near ensemble | 68 | 184 |
| All three, with a floor of 12 kB, which a 1 Mbit/s station can bear | 64 | 154 |

In the first build, 2.5% of the reads took 250 to 1,000 ms, spread over all devices and slowly becoming rarer. That fits
retransmission timeouts that were inflated while 600 devices connected, and that a quiet connection corrects only slowly.
quinn does not expose a reset of its estimate, so the transport now repeats a small message once after 70 ms.

Tried without gain:

- A round every 20 ms: p50 67 ms, and a quarter more fsyncs.
- An acknowledgement delay of 25 ms instead of 15 ms: 6% fewer packets, but p99 rose by 17 ms.
- The first ensemble ranking compared round trips up to 10 s old, and gained nothing (78 ms). It now compares once, 400 ms
  after pinging 128 devices.

At full size, p50 is 12 ms higher than with 200 MB of history. The cause is not known yet; cold reads of the record store
ahead of each batch are the first suspect.

## A 10 MB write

The others' p99 was 524 ms in the first build, and 205 ms with hedging, the window limits and half the unsaved bytes. The cap
of 128 kB on the window was not measured by itself. In one of three later runs, the large write itself took 27 s.

## 100 returning devices with backlogs

| Change | Saved p50, ms | Saved p99, ms | Longest pause, ms |
|---|---|---|---|
| 384 kB unsaved, batches of 128 kB | 230 | 840 | 460 |
| 256 kB and 64 kB; a full batch does not wait for its round | 214 | 724 | 342 |
| Short turns go first, instead of self-clocked fair queueing | 157 | 858 | 328 |
| Credit counts the devices that offered recently, not those with queued offers | 161 | 816 | 357 |
| Paced broadcasts | 159 | 500 | 132 |

Three guesses at the tail were wrong. The per-second link counters then showed two bursts: a voter change sent the
membership to 550 devices at once, and each seal made 600 devices release their outboxes at once.

Counting every writing device also starved the busiest outbox after a rebuild: the drain rose from 23 to 39 s. Only devices
that offer several writes at once count now. What remains is a trade: a smaller window would shorten the queue further, but
the drain after a rebuild needs a full link.

## Airtime

83% in the first build. Client requests alone take 24% in packet overhead, because QUIC acknowledges a request long before its
answer exists, and quinn caps that delay at the larger of 25 ms and the round trip. Estimates for what was not built: a shared
zstd dictionary for messages and batches saves 11 points, and k = 4 saves 4 at the cost of slack in recovery. Neither
reaches 50%, so neither justified shared state in tail recovery.

## Beside etcd

With a round every two round trips, p50 on loopback was 17 ms at 1,000 writes/s. Scaling the interval with the square of the
round trip gave 11 ms. The profile at 4,000 to 6,000 writes/s is flat: the devices' store threads take 40% of the busy time,
and no function of Pallas takes over 5%. Each write is stored in an outbox, as a receipt, in a cache and on seven members.
Twice etcd's rate would need an append-only device store, which would also cut the members' flash writes about eightfold.

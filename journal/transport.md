# Transport parameters

A rebuild takes the stored bytes divided by the goodput, so each percent of overhead costs over a second.

## Floor

A 1,500-byte packet carries about 1,442 bytes after the IP, UDP and QUIC headers and the AEAD tag. With 2% loss, that is
1.061 link bytes per payload byte, or 47.1 Mbit/s on the reference link, before any request or acknowledgement.

## Method

    cargo run --release -p pallas-lab --example measure_transport -- \
        --window 20 --response-bytes 32768 --senders 100 --transfer-duration 8s

This runs 600 endpoints in one process through the lab's link emulator. The machine had 4 AMD EPYC cores, shared at first
with another job. Each variant changes one constant, and the variants ran in turn, three times. One run of the chosen
settings failed at its start on a port collision.

## Bulk transfer

| Variant | Mbit/s | Uplink bytes per payload byte | Downlink | Packets per 32 KiB |
|---|---|---|---|---|
| Chosen | 45.4 to 46.1 | 1.060 to 1.061 | 0.011 | 28.9 |
| Acknowledge every 2nd packet (QUIC's default), not every 10th | 45.1 to 45.8 | 1.060 to 1.064 | 0.025 | 37.3 |
| 1,200-byte packets, not 1,472 | 42.5 to 45.2 | 1.068 to 1.074 | 0.012 | 34.5 |
| Plain Cubic | 45.2 to 46.2 | 1.059 to 1.062 | 0.011 | 29.1 |
| 3-byte connection ids, not 5 | 45.2 to 46.2 | 1.059 to 1.061 | 0.010 | 28.9 |
| Initial window of 36 kB | 45.8 to 46.3 | 1.058 to 1.063 | 0.011 | 28.8 |
| That window, and every 32nd packet acknowledged | 44.9 to 46.2 | 1.062 to 1.063 | 0.009 | 28.0 |

The chosen settings total 1.072, 1% above the floor. The last three variants gain under 0.2% each, which is below the
noise of the loss rate, so they were not adopted. Responses of 64 KiB lower the downlink to 0.008.

Ignoring a loss while the queue is short gains nothing with many senders. It is kept for small sites: with 4 senders and 5%
loss, it gives 26 to 30 Mbit/s where plain Cubic gives 7 to 10. With 100 senders and this fixed window, 5% loss gives 39 to
42 Mbit/s, and 100 µs of overhead per packet gives 29 to 30.

## 600 handshakes

The first guess was that a 100 ms queue absorbs them. It does not: one beacon triggers 740 kB of first packets, the queue
drops hundreds, and the inflated round trips make QUIC's retransmissions slow. A device now waits a random time before it
dials, unless it was a voter.

| Longest delay | 95% connected | All connected | Bytes per device | Queue drops |
|---|---|---|---|---|
| None | 0.70 to 2.06 s | 3.0 to 6.5 s | 6,100 to 7,200 | 295 to 459 |
| 500 ms (chosen) | 0.55 s | 0.7 s; up to 2.4 s in the runs of other variants | 4,700 | 0 |
| 800 ms | 0.84 s | 1.1 to 1.5 s | 4,700 | 0 |

With 5% loss in bursts per device, 95% connect within 0.94 s and the last within 5.1 s. With 100 µs of overhead per packet
the queue still overflows: 95% connect within 1.22 s, and now and then a device gives up a new connection after 4 s of
unanswered retransmissions and dials again.

## Idle devices

With a keep-alive after 21 s of silence, the unluckiest of 600 devices sent 8 packets in 100 s, because QUIC answers each loss
with probes. The interval is now 25 s. With `--idle-duration 200s` and 2% loss, a device sends 7.6 packets on average and 13
at most, and the site uses 0.04% of the link.

## Admitting handshakes

A random delay is enough on a shared queue, but not on Wi-Fi. A handshake takes some 25 channel accesses, and the access point
gets no more of them than each station, so `adverse.toml` needed 42 s to elect its spare. A device now asks with one small
packet and dials when it is granted. The number of concurrent grants grows with each handshake that finishes in time, and
shrinks with each other one. In single runs, the spare is then elected after 0.5 to 1.2 s, and 420 devices are connected
after about 3.5 s, or 5 to 6 s in `adverse.toml`.

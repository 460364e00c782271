# Custody: devices carry each other's pending writes

## Problem

Eight phones registered 200 people each over a hotspot. One was destroyed, and its 200 registrations were gone. A pending write had
one copy, however long the server was away. The fix is on by default, so it must cost the rebuild nothing.

## Design

Rules P1 to P6 of [protocol.md](../docs/protocol.md#relay) have the result. Only the chosen options were built, unless a row has numbers.

| Question | Chosen | Rejected |
|---|---|---|
| How do 420 phones fall silent? | A socket of their own, closed at the first dial of a server | Passing the server's gate would still send the closes and retransmissions of 550 connections into the election |
| What limits a forged beacon? | A budget of pause time, refilled at a quarter of the clock | "Only the dials of the first 40 s of each period": one stray dial after the server's death would have used up the window before the spare came |
| What is signed? | The ciphertext of a run of writes, with the author's whole chain | A signature inside the ciphertext lets a faulty carrier spread a damaged copy that displaces the good one. Signing only the key lets the holder of an unused invitation certify that key under another name and role |
| Who decides on delivery? | The carrier reports ranges once, and the server fetches | Offers on a timer arrive during the drain, from two carriers and the author |
| Where do copies enter? | `push_offer`, under a connection id of their own | The carrier's id would give it the author's receipts, and let a copy that waits for space block its own backlog |
| Whose space? | Unreserved space only, at most half, deleted as it shrinks | The cache's share is full on any busy phone |
| When does a copy expire? | 30 days after a server was told of it | An age from its creation trusts two clocks, and may delete the last copy of a write that a server would admit |
| Who forwards? | The receiver fetches from one peer | With pushes, each of seven phones sends a newcomer everything |
| May a peer say "sealed"? | No, only a server | A faulty carrier could then delete the other copies |

## Pacing

The site of `reference.toml` at `--scale 0.01`, with an outage of 120 s at 300 writes a second. One run each, on a shared and saturated host.

| Variant | Two copies, p50 | p99 | Airtime while connecting | Afterwards |
|---|--:|--:|--:|--:|
| Equal shares of 1 MB/s; each device counts its neighbors itself | 11.3 s | 103 s | 100% for 15 s | 25% |
| Larger shares, and the count in each beacon | 8.4 s | 38.8 s | 65% at most | 28% |

The two changes were not measured apart, but their causes differ:

- An equal share of 420 is 3 writes a second, and the busiest devices make more. Each now gets a fortieth, and waits longer after a slow answer.
- Devices notice the death over 10 s. A latecomer heard 5 beacons before its first dial, took the site for a team, and dialled everybody.

With `link.hidden_groups=3`, the handshakes collided and filled the cell until the spare came, and no write got a copy. Now each
failed handshake doubles a device's dial interval. The cell is full for 25 s, and then at 30%.

## Cost to a rebuild

Full size, on idle machines, one run each, with and without `--set no_relay=true`. The spare starts 60 s after the death.

| Scenario | Ready | Without | Drain | Without |
|---|--:|--:|--:|--:|
| Three hidden groups | 90.2 s | 90.3 s | 49.3 s | 47.9 s |

Ten tablets and 20 sleeping phones, with an outage of 7 minutes at 2 writes a second, one run each. The rates are a phone's, extrapolated to a day:

| | Wake-ups | Seconds awake | Packets | Fsyncs | Airtime of the cell |
|---|--:|--:|--:|--:|--:|
| With copies | 4,695 | 25,861 | 514,000 | 35,700 | about 18% |
| Without | 4,700 | 25,885 | 69,000 | 1,400 | 1% |

Half of those writes had two copies after 2.6 s, but the slowest 1% not before the spare came. The cause of that is unknown.

A team of eight on loopback had all 1,600 writes on every phone about 1 s after the last write. One phone delivered them within 0.6 s of its start.

## Not done

- In a team, a phone connects to all others at each wake-up, which probably causes most of the packets above. A flag in its beacon could limit a short wake-up to two connections.
- The bytes of a background upload have no writes until a server has placed them, so nobody carries them.
- The placeholder of an unreadable outbox entry does not wait for a carrier that has the intact envelope. It needs both mirrors damaged.
- On a large site, a device whose two peers are full does not look for others. If all were full, that search would never end.
- Revoking a destroyed phone voids its copies, as it voids its outbox. A server cannot tell a copy from before the theft from a later one.

# Custody: devices carry each other's pending writes

## Problem

Eight phones registered 200 people each over a hotspot. One was destroyed, and its 200 registrations were gone. A pending write had
one copy, however long the server was away. The fix is on by default, so it must cost the rebuild nothing.

## Design

Rules P1 to P6 and P8 of [protocol.md](../docs/protocol.md#relay) have the result. Only the chosen options were built, unless a row has numbers.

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

## Two copies within 60 s

At full size the p99 was 95 to 98 s, although the scaled runs above met the target. The spare silences the relay, and a write that lacks a copy then
waits for the whole rebuild. So under 1% of an outage of 60 s, or 0.6 s of writes, may be on their way at that moment. The two messages of a write left 4.2 s apart.

The runs below use `--scale 0.1`, and hold the link at 2 Mbit/s for the first minute of the rebuild, so that the spare serves after about 80 s. One run each, on 8 idle cores.

| Variant | Two copies, p50 | p99 | Airtime once connected |
|---|--:|--:|--:|
| Before, at full size | 9 to 10 s | 95 to 98 s | 28% |
| Both messages leave together, about once a second | 3.2 s | 93 s | 66% |
| A pause also begins with a flush of 1.2 s, for the earlier writes (chosen) | 3.4 s | 38 s | 66% |

**At full size the target is still missed.** One run had a p50 of 4.1 s and a p99 of 102 s, so 1% of the writes had waited for over 20 s when the spare came. The suspect, not examined, is the
pacer: it multiplies one answer's latency by 10, so a single retransmission of 2 s stops a busy device for 20 s. The lesser of the last two latencies is the next thing to try. At 25 Mbit/s the p99 was 202 s.

The lab first asks for a write's copies after 2 s, which is most of the p50. The remaining tail is the first 30 s, in which 420 devices connect.
Batching saves little, because most devices write less than once in 3 s. So no pace alone would have sufficed: a message takes six channel accesses, and 600 a second exceed the cell.

**Writes during the rebuild get no copy.** They wait for the spare, up to its 70 s and the drain. Their copies would cross the cell four times, about 12% of it by calculation, where the relay may cost a rebuild 5%.

## Beacons

The lab reported its host as a bottleneck in every outage. Each device sent its first beacon within 6 s, so that the others could count it: 176,000 receptions,
each of which also woke a storage thread with the new count. Real phones pay for those too, so the product changed, and the lab's relay did not.

First beacons now follow the order of the random instance ids. The 33rd lowest id then gives the site's size within about 20%, and all later beacons keep the total of 10 a second.
A device dials one of the 32 that it has heard last, or the first senders would get all dials. The emulator's p99 lateness was 1.3, 4.4 and 11 ms in three such outages, against its limit of 5 ms, and 0.3 to 1,200 ms at full size, so the warning still appears in most rebuilds.

The first version slowed down as soon as a device had its own estimate. The first 33 senders, who had each heard only 32, then took the site for a team for 3 s. Now only a reported estimate slows the first beacon.

## Sleeping phones

A phone connected to its whole team at each wake-up. Now it is *passive*: it sends no beacon, and dials only a peer whose beacon says that it lacks carriers. It takes part fully if its own writes
lack copies, and once in 10 minutes, so that a phone in a pocket can still deliver for its team.

`scenarios/sleeping-team.toml`, one run each. The rates are the median phone's, extrapolated to a day. The outage of 7 minutes has no full round, which would add about 10% to the packets by calculation.

| | Wake-ups | Seconds awake | Packets | Fsyncs | Airtime of the cell | Two copies, p99 |
|---|--:|--:|--:|--:|--:|--:|
| Connecting at each wake-up | 4,695 | 25,861 | 514,000 | 35,700 | about 18% | Not before the spare |
| Passive (chosen) | 4,478 | 24,814 | 61,900 | 1,490 | 4% | 8.3 s |
| Without the relay | 4,482 | 25,546 | 62,400 | 1,310 | 1% | |

## Background uploads

Such an upload has no writes until a server has placed its content, so there was nothing to carry.

| Option | Why not |
|---|---|
| Append its writes while offline | Later records would wait for the bytes, at the server and at a carrier that refuses them |
| The author also delivers it as a copy, under the same write ids | The common path would lose its receipts, its overlay and the class of attachments |
| A second chain of writes for the same upload id | Each chain resets the other's progress record, so both can fail |
| **An upload of its own, with another id and producer** | Chosen. Every state is one that the evaluator, erasure and salvage already know |

- The copy's first write has no chunk, and all its writes are conflicts once the original has ended. The server fetches a write only after the previous one had an effect, so an obsolete photo costs one small write.
- The completion has no chunk either, so a listed conflict needs the author to finish within its round trip.
- A returning author reads the copy's progress first. If that is final, it reads the descriptor into its cache and sends nothing. It leaves its own progress record, whose deletion would make a salvaged copy obsolete.
- Its producer has the author's store tag. The first version drew a tag of its own, so the author's later deletion counted as overwriting another device's photo. That version also delivered a photo which its author had retaken, as a conflict.
- An upload gets two copies and is not forwarded. More would take the space of the next photo's first two.

## Cost to a rebuild

Full size, on idle machines, one run each, with and without `--set no_relay=true`. The spare starts 60 s after the death.

| Scenario | Ready | Without | Drain | Without |
|---|--:|--:|--:|--:|
| Three hidden groups | 90.2 s | 90.3 s | 49.3 s | 47.9 s |

That was before the faster pace and the flush. With both, three hidden groups at `--scale 0.01` were ready after 13.9 s against 12.6 s, and drained in 24.7 s against 25.4 s.

A team of eight on loopback had all 1,600 writes on every phone about 1 s after the last write. One phone delivered them within 0.6 s of its start.

## The targets

Single runs on idle machines, with the pace and the flush above.

| Case | Result | Target |
|---|---|---|
| 8 phones register 200 people each (`experiments/provisional-reads/team.py`) | All see all after 7.3 s | 10 s |
| Two are destroyed, and one returns alone (`scenarios/outreach.toml`) | No violation; two copies after 13 s at the p99 | No loss or duplicate |
| 30 tablets, the server dead | 1.8 s for the first edit, then 0.9 s | 5 s |
| Two copies in the reference's outage, p99 | 102 s at full size; 31 to 40 s in five runs with shorter rebuilds, and 118 s in one whose emulator stalled | 60 s |
| The reference at full size: ready; drain | 72.5 s; 13.4 s. An earlier build without the relay took 72.0 s; 16 s | Within 5% |
| `adverse` at full size | 86.8 s; 38.8 s. That build took 85.4 s; 43 s | Within 5% |
| Three hidden groups at full size | 87.0 s; 44.8 s. The run above without the relay took 90.3 s; 47.9 s | Within 5% |
| `backlog.toml --scale 0.02` with an outage of 120 s | 8.9 s; 111 s, against 10.3 s; 114 s without the relay | Within 5% |
| A sleeping phone's wake-ups a day | 4,478, against 4,482 without the relay | No more |

Only the last two rows compare one build with itself.

## Not done

- Among three hidden groups at peak load, half of the writes had no two copies after 50 s. Without a server nobody schedules the handshakes, which collide and back off.
- A background upload of over 8 MiB is not copied, nor one of which a chunk is already sealed. A phone that returns alone delivers only the photos that it was given itself.
- If a copy's completion is rejected, as after a colleague's newer photo, the author still sends its own, and the conflict is listed twice.
- The placeholder of an unreadable outbox entry does not wait for a carrier that has the intact envelope. It needs both mirrors damaged.
- On a large site, a device whose two peers are full does not look for others. If all were full, that search would never end.
- Revoking a destroyed phone voids its copies, as it voids its outbox. A server cannot tell a copy from before the theft from a later one.

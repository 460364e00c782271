# Rate probes, and the server's packets in frames

## Problem

`adverse` with three hidden groups never settled, and its primary lost the quorum when the load began. A log of every transmission of the
[virtual site](link-bursts.md#method) (`--transmission-log`, and `experiments/airtime/summarize.py`) showed why: 51 attempts of slow devices' long packets failed
each second, and 12 succeeded. The server measured a device by the delays of its uplink packets, and a collapsing uplink delivers none in time.

## Options

| Option | Result |
|---|---|
| Delays of uplink packets, as before | Needs two slots and three short packets for each device: 34 s for 420 devices in a calendar that does not jam |
| The host reports its link speed | Not built. iOS has no such call, and the lab would report the truth, which no phone does |
| Five full packets on the downlink, whose arrivals the device measures | Chosen. Every station hears the access point, so it needs no slot. It takes 1.3 ms for a fast device, and 1.7 s for all of `adverse` |

The device sends its result with every packet, so a spare needs no probes. A probe follows six late long packets of a device, and all devices get one
when the pace starts or three have become slow. This replaced the estimate from uplink delays. It assumes that the uplink is about as fast as the downlink,
which the lab cannot vary; a device with four unanswered retries uses slots whatever its probe said.

Figures are single runs of the virtual site unless they say real. *Slow* is `adverse` with 420 devices and three hidden groups; *fast* has only the groups.

## Service

Each row adds to the one above, at 600 requests a second. *Unanswered* counts the requests of a period of 20 s that had no answer 15 s after the last.
The last two rows are favorable single runs: repetitions left 31 to 1,699 unanswered.

| Step | Slow: unanswered | Quorum | Fast: p99, ms | What the log showed next |
|---|--:|---|--:|---|
| Before | 1,843 to 4,527 | Lost twice | 2,146 | |
| Rate probes | 1,918 to 5,976 | Lost | 1,872 | A repeated packet of the window met the first slot, that the next slot, and the last one the next window |
| Frames of 200 ms with slow devices; the server's packets before and after the slots; frames at once on conclusive evidence | 636 to 1,867 | Lost for 4 s | 573 to 1,576 | The server's time was full, so rounds took up to four frames and caused a second pace |
| The server's packets also fill the guards; rounds overtake replies; one slot in a collapsing frame; any segment proves a voter's contact; longer pings | 354 to 541 | Kept | 530 | Fast devices with two retries took slots of 5 ms |
| Those trust their probe; several segments take a slot; only a full downlink counts as a queue | 63 to 85 | Kept | | |
| Slots of up to 54 ms for slow devices | 46 to 78 | Kept | 534 | |

**Conclusive evidence.** A hidden cell loses 35 to 60% of its packets while 10 to 25% wait over 60 ms. A clean cell at 2,500 requests a second lost 16% and
queued 35%, and `adverse` 15% and 15 to 26%. The first rule still gave `adverse` a verdict of ten minutes in one run of three, so that lifetime needs five times the evidence.

## Rebuild

100 MB; seconds until serving and ready.

| Step | Slow | Fast | What the log showed next |
|---|--:|--:|---|
| Before | 89, and the drain did not end | 29.9, 36.6 | |
| The steps above | 58, 69 | 31.7, 40.8 | Handshakes and bursts destroyed each other for 30 s |
| No turns until the fast devices have connected; slots for later handshakes | 66, 83 | 32.0, 39.3 | Probes for the dead server's address, and the tail's turns of unknown size, met the slots |
| Those probes pass the gate; no turn is granted behind one of unknown size | 57 to 65, 72 to 82 | 30.0, 43.7 | Turns were granted before the slots of their frame; a failed handshake retransmitted outside any slot |
| Both fixed, and no turn is granted while two overlap | 43 to 45, 60 to 64 | 29.8, 38.2 | One stray packet still destroyed all slow handshakes of a frame |
| Slow devices connect after the fast ones, a few at a time and without slots | 45 to 46, 57 to 59 | | The pull starts after 15 s, but then carries 4.1 MB/s instead of 3 |
| Backlogs wait three times as long for the first writes | 43, 57 | 28.9 to 30.5, 34.7 to 36.3 | |

At 15 Mbit/s and 250 MB, the copy of the tail (rule S6) in turns served after 198.8 s instead of 202.9. It was needless: two members were gone, but ten had listed every batch,
and the rule needs eight. Counting the inventories gave 186.1 s.

## What failed, and wrong guesses

- **Keeping the server's packets out of all slots.** Slots use a third of their time, and the server lacked the rest: a p50 of 3.2 s without any collision.
- **Pacing QUIC's datagrams in a restore.** The server repeated what they acknowledged, and each window had 70 of them.
- **Repeating slow devices' dial requests every 300 ms.** All handshakes took 2 s longer, and no more slow devices connected.
- **Pacing all of QUIC's datagrams in service.** Its packets do not lower the pace, so a stream kept to one packet in 300 ms. Only short ones obey it now.
- **Capping the pace of slow devices** at that of fast ones: no gain beyond the spread of three runs.
- The admission of dials and the link's state were locked in both orders, which hung about one start of a server in 70. One thread of virtual time cannot show that.
- The lab delivers the packets of a dozing phone at once, so a short packet wakes it before its probe. That was found by reading, and its gain was not measured alone.

## Results, and what stands in the way

The real runs are single ones at full size, on a build that lacked the count of inventories, the rounds of 70 ms, the longer slots and the later backlogs.
[where-the-time-goes.md](where-the-time-goes.md) has later ones.

| Row | Target | Measured | Obstacle |
|---|---|---|---|
| Clean service | 2.8 accesses, 50%, p99 300 ms | 2.9, 52%, 238 ms; about 600 ms during a seal | Rounds of 70 ms instead of 90 cost 0.1 accesses. With 90 the real p99 was 321 ms |
| Fast | p50 250, p99 700 ms | 207 to 213; 534 ms. Real, with the onset: 237 ms; 7 s | The cell collapses for about 6 s when the groups appear |
| 1,800 requests a second for 20 s | 900; normal after 30 s | 1,146 to 1,242; p99 under 600 ms from 20 s on | |
| `adverse` | p99 2 s | 2.5 to 3.7 s. Real, with the onset: 5.9 s | 80% airtime. Probably bursts of loss as below; not examined |
| Slow at 350 | p99 2 s | 4.8 to 8.8 s | Bursts of loss |
| Slow at 600 | All answered, p99 15 s | p99 over 19 s; 31 to 1,699 unanswered in a period, varying widely between runs | The window collapses above 120 packets in 86 ms, and the server's packets need 75 ms of the rest |
| Mixed medium | | Fast: 223 ms, 1.0 s. Slow at 600: 143 to 782 unanswered | A third of the accesses collide |
| Rebuild at 50 Mbit/s | 68 s | Real 70.8 s | Of the pull, 4.4% is collisions with short packets, 3.7% backoff and 3.1% idle |
| Fast | 78 s | Real 90.2 s, serving after 81; drain 49 s instead of 144 | 5 s of handshakes; then 10% of the pull is windows and guards, and 5.5% collides |
| Slow | 150 s | Real 144 s; it drained within 70 s, but **did not settle** | The lab needs a moment whose writes are all saved within 10 s |
| `hidden-slow.toml` | Settles | Real: 12 of 12. With half of the phones on 0.4, 699 and 727 unsaved writes against 777 on 0.4.0 | Such a site has no frames |
| `random.toml` | 200 seeds | Real: 24 of 25 fresh seeds had settled when they were stopped at 230 s of the allowed 270 | That one and four known hard seeds all have phones at 1 Mbit/s. 38 of 40 passed before this work |
| No reports of access points | | 3 cells of 20 serve 100 MB after 31 s. The virtual camp takes 48 s instead of 27 | Senders share cells, and trials of two senders end the frames |

**Bursts of loss.** The lab's loss is a chain over a device's packets, so 3% of its bursts take ten. A hidden device retries with one packet, 3 s apart, and was then silent for 25 s.
With retries at most 0.7 paces apart, the p99 of 360 devices at 480 requests a second fell from 8 to 15 s to 5 to 9 s. At 600, the spread between runs hides
any effect. The limit is now 1.8 paces, which changes nothing at the longest pace. The server could end a burst with short packets, which no station destroys,
but does not know of it. One run also saved nothing for 5 s, probably because a drain's round needs 11 of 12 members.

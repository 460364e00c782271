# Slots for long packets among hidden stations

## Problem

The [gate](link-gate.md) ended the collapse of fast hidden stations, but not that of slow ones. A packet at 1 Mbit/s lasts up to 9 ms, which is longer than
any backoff. Its radio repeats it seven times, and destroys whatever the other groups send meanwhile.

Figures are single runs of the [virtual site](link-bursts.md#method) unless they say real, and most are from builds shortly before the last. The *small* site
has 12 fast devices and 8 at 1 Mbit/s, with 80 requests a second. *Adverse* has 420 devices, a fifth of them slow, and 5% loss. Both have three hidden groups.

## Choice

| Time in a frame of 100 ms | Use |
|---|---|
| 0 to 50 ms | The devices' packets of under 0.9 ms. A device below about 3 Mbit/s sends one, in the first three quarters |
| 54 to 66 ms, or to 84 without slots | The server's long packets |
| After those | The round, which starts once in each frame, and the other replies |
| 66 to 100 ms | Slots: long packets, bursts, repairs, and the two flights of a slow device's handshake |

- The transport owns one calendar for each cell. A device asks for a slot in a short packet. Once slots queue up, every fourth frame is kept for devices whose
  answer the server awaits, so that a backlog delays no heartbeat.
- **Cost.** Collisions and slots distort the spacing of a burst. The server compares the delay of long packets with that of short ones instead.
  A prompt packet shows a fast device, and two late ones of slots that agree show a slow one. An unmeasured device counts as slow on a small site,
  and on a crowded one only if over 25% of the packets are still lost 5 s after the frames have started.
- **Verdict.** It lasts 15 s, and eight times longer after each failed trial. A trial keeps the pace for 30 s. A crowded site starts with a trial, because
  a clean cell loses packets too when its load or round trip jumps. Dial requests carry the verdict to the next server.

## Steps

Each row adds to the one above. Times are p50 in seconds, of the last period of 20 s at that load.

| Step | Small | Adverse at 350 | What the packet log showed next |
|---|--:|--:|---|
| The gate alone | 2.8, 458 unanswered | 6.6, 1,527 unanswered | |
| Slots with a guard of 3 ms | 8.4 | 6.1 | A third of the long packets still met a window, because of old costs |
| True costs from the test, not kept | 0.77, 291 unanswered | 1.5 | One lost slot jams the next ones and then the window |
| One packet in a slot, a guard of 6 ms, replies outside the window | 2.9 | 1.1 | 15 to 30% of the fast devices looked slow |
| Only slots can show a slow device | 0.44, 105 unanswered | 0.35 | The server's long packets delayed two slots into each other |
| Those first, and none in the window; a guard of one repetition | 0.32 | 1.3 | A seal that had inherited a class took all the time between windows |
| The spare share limits every class; QUIC waits in order | 0.38 | 0.29 | |

`hidden-slow.toml` on real processes, at a load average of 130 to 200:

| Step | Unsaved writes at the timeout |
|---|--:|
| 0.4.0 | 777 |
| The steps above | 307, 406; one run saved almost nothing for 12 s, with phones in its ensemble |
| Costs that agree, and corrections of a false slow one | 456, 445 |
| The device states its cost after a reconnection; all its packets are paced | about 130 |
| A credit of 32 kB | 33 to 418 in seven runs |
| Turns of 16 kB; unmeasured devices of a small site pace all packets | **Four of six seeds settled;** 58 and 110 |

## What failed

- Holding only the long datagrams of QUIC. Its acknowledgements overtook them, and it sent 724 packets a second instead of 21.
- Letting the server's long packets use the start of a window: the phones' p50 was 1.7 s instead of 0.8 s.
- Retries every 140 to 500 ms, to outlast bursts of loss. They gave no clear gain, and the factor is 1.7.
- Frames at the first evidence. `adverse` *without* hidden groups then stayed in frames, with a p99 of 10 to 26 s.
- A slot for the first write of every device of a crowded site. It stopped all saves for over 10 s, and on real processes the server lost its quorum for 2 to 10 s.
  The fix was measured only in virtual time. It has a price: *adverse* at 350 had 283 unanswered requests in its second period instead of 61.

## Results, and what stands in the way

| Row | Target | Measured | Obstacle |
|---|---|---|---|
| Clean service | 2.8 accesses, 50%, p99 300 ms | 2.8, 42%, 265 ms; 3.4, 58%, 693 ms during a seal | Rounds are up to 90 ms apart, which raises the p50 from 77 to 108 ms. The seal's turns remain |
| 3 hidden groups | p50 250, p99 700 ms | 199 to 205 ms; p99 448 to 929 ms | The cell collapses for about 8 s when the groups appear, until the trial has failed |
| 1,800 requests a second for 20 s | 900; normal after 30 s | 1,295; p99 526 ms from 20 s on | |
| `adverse` | p99 2 s | 6 to 10 s | 80% airtime, and 9% of the accesses collide. Probably the fragments of seals to slow devices; not examined |
| The same, hidden, at 350 | p99 2 s | 2.8 to 11 s after a minute in frames; about 280 unanswered in each of the first two periods | The window fails 1 to 2.5 attempts for each that succeeds, and the calendar has about 25 slow slots a second |
| At 600 | All answered, p99 15 s | 541 to 562 answers a second of 540 offered; p99 9.6 to 29 s; 8 to 96 unanswered after 15 s | The same |
| Rebuild, 2 groups | 75 s | 84.9 s | Serving after 78 s: the handshakes, then 4.8 MB/s between windows and guards. Ready takes 6.5 s more |
| 3 groups | 78 s | 86.2 s; real 88.3 s | The same |
| `adverse`, 3 groups | 150 s | real 196.8 s | The pull reaches 1.8 MB/s, with a third of the accesses colliding. Probably slow devices' keep-alives and replies, which outlast the window of 22 ms |
| `hidden-slow.toml` | Settles | 4 of 6 | The cell jams for 2 to 8 s at the start and when the phones return |
| `random.toml` | 200 seeds | 17 of 17 fresh seeds, only one of them with phones both slow and hidden | The rest was not run |

With half of the phones on 0.4, `hidden-slow.toml` ended with 772 unsaved writes, and with 0.4.0 alone with 777: such a site has no frames.
The handshakes of fast devices are unchanged, and still take 10 s at 15 Mbit/s. Several hidden cells were not measured.

On the **mixed** medium, three groups of fast devices had 233 ms and 1.8 s in the third period, at 3.9 accesses a request. `adverse` with three groups had
0.49 and 17 s at 350, and 0.89 and 9.3 s at 600. That medium lacks the long preambles of 1 and 2 Mbit/s.

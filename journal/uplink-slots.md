# Time slots for slow hidden stations

Slots are not in the product. They are [a patch](../experiments/uplink-slots/run) of 95e6ae6, about 950 lines and a test. It cures six of
the seven known seeds of `random.toml`, but not `hidden-slow.toml`, and it can slow a cell that works without it. The bug stays open.

## Problem

Slow phones that cannot hear each other stop saves and rebuilds. [uplink-polling.md](uplink-polling.md) explains the collapse. Polling
started in cells without hidden stations, and depends on a prompt response, which a dozing phone cannot give.

## Design

| Part | What it does |
|---|---|
| Trigger | Devices report the gaps in the downlink's packet numbers. Slots start once, over 2 s, the uplink's share of gaps exceeds twice the downlink's plus 0.1. They end after 300 s without that. |
| Frame | 120 ms of the server's clock: 40 ms that the fast devices share, then two slots of 40 ms. A slow device has one slot for two full packets. With eight such devices it recurs every 480 ms. |
| Gate | A device holds its exchange and QUIC datagrams until its window, by reporting its socket as not writable. The two kinds take turns at going first, and one that keeps missing its window sends a datagram outside it. |
| Classification | A device in a slot sends two padded datagrams. If they arrive together, it moves to the shared window. |
| Turns | The backlog of a device with a slot gets its turn at once, because the slot already separates it from the others. |
| Limit | 32 connected devices. With more, a slot would recur too rarely for the timeouts. Large sites are unchanged. |

The signals follow the packet in an exchange datagram, where the decoder of 0.3.0 ignores them. Older phones get no slot, and still jam.

## Results

Unoptimized builds ran alternately on an otherwise idle machine with 32 cores, 22 or 10 cases at once. A run was stopped after 235 s,
which is about 50 s before the lab's own verdict. No run that finished broke a promise other than settling.

| `random.toml` | Without slots | With slots |
|---|---|---|
| 20096, 41012, 41015, 41021, 41022, twice each | None settled | **All settled**, after a live phase of 102 to 140 s |
| 41010, twice | One settled, after 196 s | Both settled, after 121 and 122 s |
| 41030, twice | Not settled; 6,360 of about 8,770 writes saved in both | **Not settled**; 7,200 and 6,803 saved |
| 41001 to 41008, once each | Settled after 91 to 146 s | Settled after 90 to 143 s; slots never started |

Each variant of `write-path/hidden-slow.toml` ran twice. Medians are times to saved in the first 10 s, which include the start of the slots.

| Variant | Without slots | With slots |
|---|---|---|
| Unchanged, three seeds | Not settled; 65 to 68% saved after 50 s | **Not settled**; 72 to 93% saved |
| Dozing phones | Not settled; 65 and 67% | Not settled; **62%** in both |
| Half of the devices without slots | Not settled; 66 and 67% | Not settled; **55** and 67% |
| Phones at 2 Mbit/s | Not settled | Settled after 32 and 39 s |
| Phones at 6 Mbit/s | Settled; medians of 105 and 112 ms | Settled; **5,087 ms** in the run in which slots started, and 339 ms |
| Phones at 50 Mbit/s | 86 ms in both | 87 and 92 ms; slots never started |
| No hidden groups | 158 and 220 ms | 128 and 143 ms; slots never started |
| No hidden groups, 15% loss | 434 and 990 ms | 512 and 1,529 ms; slots never started |

The patch's virtual-time test puts the real channel, gate and table on the lab's cell, without QUIC or the service. All of about 1,800 requests
are answered in each of five seeds, so what still fails probably lies in those two. The test was not run without slots.

## What failed on the way

These runs were on a machine with a load average of 40 to 170, one each.

- **Classifying by the server's link costs.** A slot splits the bursts that measure a link, so tablets looked like 4 Mbit/s and kept their slots. The
  classification took about 20 s, in which almost nothing was saved at first.
- **Requiring a short delay of the pair.** On a busy host, most tablets needed 30 s to show one.
- **Trusting two pairs that arrive together.** A busy host delivers a slow phone's pair at once too, and the cell collapsed again. The patch requires five, or one with a short delay.

## What it lacks

- **A gentler start.** Every unmeasured device first gets a slot, so the period is 1.2 s until the tablets have left theirs. That probably explains the 5 s at
  6 Mbit/s, where the trigger also should not fire.
- **A cause for `hidden-slow.toml` and 41030.** No trace of a quiet run was read. The suspects are the access point's long packets, which are not
  gated and push a slot's packets into the next; handshakes, which have no slot; and a slot's 6 kB a second, which the busiest phone nearly fills.
- **Anything for large sites,** and for phones of 0.2.0 and 0.3.0.
- **Checks.** It has not run beside a real earlier release, under the simulator's or the site tests, or under a tester.

# Pushing changes to subscriptions and streams

## Problem

In 0.4 each subscription and stream polled with confirmed reads, up to ten times a second, and got whole records outside the
link's scheduler. `apps.toml` took 100% of the airtime before any fault. With 150 subscribers to all patients, the p99 lag was 21 s
and the p99 time to saved 7.5 s. A delivered change took 450 to 1,200 bytes.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Flow control | One frame in flight. Its receipt is the transport's acknowledgement too, so a frame takes two channel accesses | Frames on a timer would queue in the access point instead of coalescing |
| What the server keeps | The end of each followed collection, with each entry's earlier state, index terms and delta, computed once | `Query::Updates` for each device reads the store and parses JSON devices × writes times |
| A long catch-up | Pages in log order, each with current states. The server remembers what it has sent until the follow is current | States as of each page's end: the device may have released a later own write, and cannot overlay it (rule W4). One large frame ages in the same way |
| A lost base | The receipt names the record, and the server rewinds that follow | Fetches would be interactive reads. Discarding the frame doubles its bytes |
| Any other failure | The follow ends, and its query runs. That path exists for servers of 0.4, and reports errors and a lack of space | A second error protocol |
| Delta | Copies and literals against the old bytes | The write's own patch: nine edits in ten are a `put` of the whole card |

The server still compares each entry of a collection with each follow of it, which is a prefix or a range of terms in memory.
Everything else follows the changes that it delivers.

## Bytes

Compressed bytes for each change of a card, offline, without packet headers: 9,977 changes after 2 GB of the generator's
history, of which 23% create a card. Frames are 1 to 2 s apart.

| Step | All patients | A sixteenth |
|---|--:|--:|
| Whole records, against the connection's last 32 KiB | 515 | 507 |
| Deltas | 184 | 190 |
| A history of the set's own, of 256 KiB, and frames of up to 60 kB | 157 | 172 |
| No moved match under 16 bytes | 155 | 171 |
| UUIDs as 16 bytes (chosen) | 142 | 155 |
| Then a history of 48 KiB, which small frames get | 154 | 164 |
| Then a history of 1 MiB, at 2.5 times the CPU time | 130 | 155 |
| Then zstd level 9 or 13 instead of 6 | 140, 139 | 152, 151 |

With deltas alone, new cards were 103 of the 184 bytes, ids 19, and the hashes of bases 8. Ids and hashes in a column of their own saved 3.
A frame of 40 kB takes about 1.5 ms to compress.

## On the link

The machine was shared, at a load of 100 to 250, so these runs use the virtual site, in which computing takes no time. It has 420
devices, 300 writes and 300 reads a second, and no photos. Latency is that of writes and reads together. Each run measures 20 s, with
seeds 1 and 2. Those with subscribers include a seal, which takes 10 to 20 points of airtime for about 10 s.

    cargo run --example virtual_site -- --history-mb 1 --roaming-devices 0 --serve 600 --subscribers 150 --subscribe-to-all

| Subscribers | Latency p99, ms | Lag p50, s | Lag p99, s | Airtime, % | Link bytes a change |
|---|--:|--:|--:|--:|--:|
| None | 264, 288 | | | 43, 44 | |
| 420, to a sixteenth of the patients | 453, 521 | 1.1 | 2.2, 2.7 | 64, 66 | 229 in 5 s without a seal, at 58% and 275 ms |
| 150, to all | 422, 306 | 1.5, 1.4 | 6.5, 6.9 | 88, 86 | 215, 210, with the seal |
| 420, to all: 27,000 changes a second, seed 2 | 317 | Over 15 | | 90 | |

The 150 need nearly all that the cell leaves, so they probably fall behind during the seal. A small frame adds about 30 bytes a change in packet
headers and its receipt.

The limit on the airtime in flight, with 420 subscribers to all, in one run each before rounds were spaced further:

| In flight | Latency p99, ms | All traffic, MB/s |
|---|--:|--:|
| 80 ms | 562, and 1,148 on an earlier build | 2.9 |
| 80 ms, with each byte charged 1.4 times to its class | 269 | 2.9 |
| 20 ms | 279 | 3.1 |
| 14 ms | 217 | 2.8 |

After an outage of 60 s with 1 MB of history, the site with 420 subscribers to a sixteenth was ready after 7.6 s, against 8.1 s
without them. The drain took 10.9 s instead of 9.0, and 95% had all of it 16 s after ready. That is one run each, at 80 ms in flight.

### Real processes

`experiments/push/run.py --scale 0.2` runs such cases in the lab. These are single runs on quiet machines of 8 cores, at 80 ms in flight:

| Case | Saved p99, ms | Lag p50, p99, s | Airtime, % | Link, kB/s |
|---|--:|--:|--:|--:|
| `none` | 328 | | 49 | 1,165 |
| `shares`, 1,714 changes a second | 580 | 1.2, 2.4 | 61 | 1,435, or about 160 bytes a change |
| `apps.toml`, which adds photos and searches | 660 | 1.2, 2.4 | 76 | 1,998 |

The targets were 500 ms, 5 s and 200 bytes. In `apps.toml` the spare served after 19.9 s and was ready after 22.6 s. 95% of the subscriptions were
current 37 s later, against a target of 30 s: the drain of 19.9 s leaves frames their minimum share, and about 35 MB then wait.

### What the virtual site hid

There a device stores a frame in no time. On real processes its receipt also waits for the storage thread, so 20 ms in flight, or six frames, left the link idle.
These are single runs of 50 s on 8 cores each, four at a time on a quiet machine, at `--scale 0.01`. The 150 subscribers then get 12,000 changes a second, half as many again as at 0.2.
The second column is the queue at which the spare share falls.

| In flight | Queue | 150: saved p99, ms | Lag p50, p99, s | Link, Mbit/s | 420: saved p99, ms |
|---|---|--:|--:|--:|--:|
| 20 ms | 30 ms | 522 | 25, 49: it never catches up | 15 to 20 | 805, at scale 0.02 on another machine |
| 80 ms | 30 ms | 661 | 8.3, 22 | 18 to 26 | |
| 80 ms | 42 ms | 691 | 4.3, 13 | 23 | |
| 45 ms | 55 ms | 697 | 3.2, 12 | 22 to 25 | 773 |
| 80 ms | 55 ms | 711 | 2.3, 9.0 | 22 to 24 | 847 |
| 200 ms | 55 ms | 895 | 1.3, 5.4 | 24 to 27 | |

No setting meets both 5 s and 700 ms: each further share of the link costs requests their time in the access point's queue. Saving goes first, so the choice is 40 ms in flight, and
30 ms at this load. That pair lies between the first two rows, and was not run here. Fewer bytes a change, or less airtime for requests, would move the curve.

`apps.toml` misses its 500 ms without any subscription too: 453 to 541 ms on three seeds, against 328 ms without photos and searches. With subscriptions it took 477 to 784 ms on four.
A download of a photo is an ordinary read, whose chunks of 256 KiB take no turn. Sending them as a snapshot is the next step.

After its rebuild, the drain alone took 17 to 49 s, in which frames have their minimum share, and 95% were current 37 to 104 s after ready. In the slowest run, whose host
stalled, the link was 81 to 89% busy throughout, and carried 242 MB down. The missed changes are about 35 MB of that, beside reads, the backlog's seals and its photos.
At scale 0.01, 80 ms in flight and a queue of 55 ms shortened the time from 75 to 58 s, and raised the p99 from 788 to 959 ms.

### Catching up after a rebuild

The link is 90 to 100% busy until the subscribers are current, and requests take half of it with a sixth of its bytes. Only a longer queue frees airtime, because devices then combine their requests.
These runs change the limits only while frames are overdue. One run each on 8 idle cores, at `--scale 0.05`:

| Queue | In flight | Airtime counted for a request | `apps.toml`: ready until current | 150 subscribers: saved p99 | Their lag p50, p99 |
|---|---|---|--:|--:|--:|
| 30 ms | 40 ms | 1 ms | 37 s | 398 ms | 5.8, 13.6 s |
| 50 ms | 80 ms | 0.8 ms | 38 s | 771 ms | 2.9, 9.9 s |
| 80 ms | 120 ms | 0.5 ms, and the share grows twice as fast | 26 s | | |

The last row applies in the first minute of service, unless stations are hidden. In that time the median write took 0.6 to 1.1 s instead of 0.3 s, and the p99 is that of the drain either way.
Later the first row applies, because the second misses 700 ms without reaching 5 s.

A slow seal competes with frames in their class, and was the first suspect. Ranking it below them changed neither the lag nor the end of the run. All runs of the table but the first of `apps.toml` had that change, which was not kept.

### The targets

Machines of 8 idle cores, one run for each figure.

| Case | Result | Target | What stands in the way |
|---|---|---|---|
| `apps.toml --scale 0.2`: p99 lag | 2.4, 2.4 s | 5 s | |
| Its p99 to saved | 447, 554 ms | 500 ms | Frames raise the p99 of 290 ms to 443 ms. Searches and photos add the rest, and a download takes no turn |
| Its time from ready until current | 30.7, 38.6 s | 30 s | The link is 94 to 100% busy meanwhile. Only fewer bytes for new cards, as in the block codec, would help |
| Its time to ready | 21.7, 22.1 s | 3 s more than without subscriptions | That run was not repeated |
| 150 subscribers to all, at scale 0.05: p99 to saved | 386, 440, 602 ms | 700 ms | |
| Their p99 lag | 4.5, 7.5, 9.3 s | 5 s | They need nearly all the airtime that requests leave; see the table above |
| Link bytes for each change | 135 | 200 | |
| 420 subscribers to all, at scale 0.02: p99 to saved | 939 ms, with a lag of 49 s | 700 ms | Not examined. The spare share grows until requests queue, and so keeps causing queues |
| First load of 37,000 cards | 4.6, 4.8, 4.8 s; 6.7 MB; 21.6 MB | 5 s; 8 MB; 25 MB | Another seed took 6.0 s on a busier host |
| 300 loads at once | 190 s | 180 s | [The link](snapshots.md#many-loads-at-once) |
| 98,000 cards under the default cap; first search after a restart | They fit; 5 and 8 ms | 100 ms | |

The faster catch-up does not apply among hidden stations, so it does nothing for the camp, whose subscribers wait for a drain of several minutes.

## Broadcast

Calculated, not built. The lab's cell broadcasts at 6 Mbit/s, and many access points at 1. A shared frame has no history of
one device, so a change takes about 230 bytes, and 30% more as parity, because nothing is retried.

| Airtime of one cell | Unicast, without the seal | Broadcast at 6 and 1 Mbit/s | With receipts | If half of the phones need unicast |
|---|--:|--:|--:|--:|
| 150 follow all patients, 66 changes a second | 38% | 3%, 16% | 6%, 19% | 24%, 37% |
| 420 follow one of 16 prefixes | 15% | 3%, 19% | 7%, 23% | 13%, 29% |

- **Dozing phones** receive a broadcast only while the app holds a multicast lock, which keeps the radio awake for all of the
  cell's broadcasts. A phone that has missed frames needs the unicast path anyway.
- **Roles.** Everybody in range receives a broadcast, so each selection needs a key of its own, which every revocation replaces.
  Selections that differ share nothing, and each access point repeats every selection, whether or not it has a follower.
- Rule W4 needs each reader's last included writes, which no shared frame has.

Broadcast wins clearly only if over a hundred awake devices follow the same busy selection, at a basic rate of 6 Mbit/s. Such a
site is at the limit of unicast, and a second cell also solves that.

## An edit of a record that another device has just created

The receipt of a `patch` proved the cached "missing" wrong, and left the record unreadable until the subscription had caught up. Showing
"not found" is [wrong](bugs/not-found-after-own-saved-patch.md), and the device has no value. It now holds such a receipt for one
fetch, which equals a delay of the link, and repeats an answer that a known receipt refutes in the same way. The error remains
if the fetch is refused or does not fit, or for over 64 such records in one reply.

## Wrong guesses, and what remains

- The connection's history seemed enough. It limited a frame to 24 KiB before compression, about 30 changes, so the channel accesses
  of 150 subscribers alone would have taken 19% of the cell.
- The limit on the frames in flight was meant only for a site without requests. It turned out to be the better controller.
- A stream that is over 100,000 positions or 128 MB behind pages with ordinary reads, as do devices of 0.4. Those do not yield to writes.
  A stream gets there after several minutes of overload.

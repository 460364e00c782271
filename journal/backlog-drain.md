# Draining backlogs

After an outage, 420 devices hold up to 300,000 writes. In 0.2.0 they all offered them at once, in small messages, and the
server saved them in ordinary batches. On Wi-Fi, collisions and the tail's expansion then took most of the airtime.

Each figure is one run on an 8-core virtual machine that also runs the lab and all devices, on Wi-Fi unless noted. "Long" is
`scenarios/write-path/drain-long.toml --scale 0.01`, with about 290,000 queued writes. "Reference" and "adverse" are those
sites at the same scale, with about 40,000. The transport changed between some of the runs.

## Compression

`measure_segment backlogs`, on writes that follow 2 GB of the trace, in bytes and microseconds a write:

| Unit | zstd 3 | zstd 9 | Columnar block |
|---|--:|--:|--:|
| One device's turn | 286 B, 9 µs | 255 B, 37 µs | 134 B, 525 µs |
| Bundle of 500 writes | 294 B | 262 B | 137 B, 240 µs |
| Bundle of 4,000 | | | 103 B, 195 µs |
| Bundle of 16,000 | 269 B | 227 B | 89 B, 229 µs |

For turns, zstd 16 gives 241 B for 536 µs. A block would halve the uplink, but would occupy a phone's storage thread for
too long, so turns use zstd. Bundles are blocks of up to 6 MB: about 3,400 writes, at 125 B each in the lab. Larger ones
would delay new writes, which wait while a bundle is applied.

## Options

| Option | Long | Reference |
|---|--:|--:|
| 0.2.0 | not in 5 min | 102 s, 109 s |
| Turns and bundles, k = 3, over QUIC | 84 s | |
| With k = 6, over the exchange | 77 s | |
| With the exchange's early retries and probes | 90 s | 20.0 s |
| With later retries during a drain, and a queue target of 150 ms | 51 s | |
| **Chosen:** with rounds that follow the pace, and more turns for the longest backlogs | 47.8 s | 11.7 s |
| Chosen, but turns of 80 ms and rounds of 150 ms | 56.4 s | |
| Chosen, but the ordinary code of the tail | 54.6 s | |
| Chosen, but no bundles, as before `pallas site upgrade` | | 16.9 s |
| Chosen, but backlogs placed as segments | 114 s | 25.7 s |

[Segments](../experiments/backlog-segments/run) bypass the tail, but have a larger expansion: the downlink carried 173 MB
instead of 86 MB. Every later write also waits for the placement, up to 45 s, and the site is ready after 18 s.

What did not work:

- The number of senders that the airtime scheduler learns for a restore, 4 to 14, makes uploads collide with the bundles on
  the downlink. Turns are instead spaced by a multiple of their airtime, which follows the link's queue.
- Fast additive and multiplicative steps of that multiple oscillate.
- Turns that halve under a queue become too small to confirm a device's rate, and stay small.
- Switching to zstd while three bundles wait for the encoder. Those bundles are 2.4 times as large, and stall the turns. With
  20 GB, one machine took 69 s either way, and another 90 s for `long-outage.toml`, against 59 s for "long" without it.
- Announcing service to one device every 3.5 ms leaves the last ones refusing reads. Only devices with a backlog now count.

## Results

| Run | Ready after serving | Drain | 0.2.0: ready | Drain |
|---|--:|--:|--:|--:|
| Long | 2.2 s, 2.2 s | 47.8 s, 46.1 s | 19.5 s | not in 5 min |
| Long, 20 GB | 2.1 s, 2.3 s | 59.2 s, 69.2 s | | |
| `long-outage.toml` on fifo, 20 GB | 1.6 s | 52.4 s | | not in 357 s |
| Reference | 1.6 to 3.3 s | 11.7 s, 15.0 s, 17.1 s | 6.8 s, 7.1 s | 102 s, 109 s |
| Reference, 20 GB | 2.4 s | 16.6 s | | |
| Reference, with all devices on 0.2.0 | 4.4 s | 37.0 s | | |
| Adverse | 7.4 s, 8.3 s | 27.7 s, 36.6 s | 57 s | not drained |
| Real FHIR records | 2.0 s | 10.2 s | 8.0 s | 37.4 s |

In the slowest reference run, the turns took 11 s to fill the link. Their spacing now shrinks faster while the queue is empty,
which gave 14.6 s for the reference, 33.2 s for adverse and 46.5 s for long.

With 20 GB, the writes need records from all over the history, so a bundle takes 300 to 900 ms to apply, and a fifo link is
often half idle. Preparing bundles takes 65% of the server's processor time, and applying them 16%.

## Long outages

`scenarios/backlog.toml --scale 0.25` queues 1.1 million writes. 0.4.0 drained them in about 360 s, and twice saved nothing for about a minute.

**Cause.** The guess was a seal that runs as background work. That is half of it. A drain deferred its seal until 640 MB were unsealed, and
at that size all admission stopped, also of new writes. The first pause began with over 20 s of an idle link (1.7 Mbit/s) while that seal was *built*.
It was then placed at an expansion of 4, with 20 Mbit/s.

### The limit

Bytes on the link for each write, from a run with 670,000 writes and from `measure_segment`:

| Design | Upload | Tail | Stripes | Sum | 1.1 million at 6.25 MB/s | |
|---|--:|--:|--:|--:|--:|---|
| 0.4.0: zstd turns, bundles encoded by the server, large seals at n = 4k | 280 | 216 | about 200 | 700 | 123 s | |
| The same with continuous seals at n = 1.5k | 280 | 216 | 84 | 580 | 102 s | Built first |
| **Chosen:** devices upload blocks, which enter bundles as they are | 134 | 244 | 84 | 460 | 81 s | |
| The same, but the server encodes the bundles again | 134 | 216 | 84 | 430 | 76 s | Not built: about 130 µs more of the spare for each write |
| No seal until the end | 134 | 244 | 0 | 380 | 67 s | Not built: a successor would replay 1.9 GB |
| Segments without a tail | 280 | 0 | over 300 | | | [Slower](#options), and new writes wait |
| A batch names a stripe that has the bundle, and the seal adopts that stripe | 134 | 0 | 180 | 310 | 55 s | Not built: tail recovery, salvage and backups must fetch stripes, and positions and outcomes need a stripe of their own |

The link delivers 5.2 MB/s, and live requests take an estimated 30% of it, so the chosen design needs about 140 s. The spare takes 520 µs for each write, which is
also about 140 s on four cores, and 290 s on two. That includes decoding the restored history in the background.

### What was built

| Change | What it gains by itself |
|---|---|
| A drain seals after 14 bundles (84 MB), and seals follow each other. Backlogs wait at 42 bundles, new records only at 640 MB | With the next two, and without blocks: a longest pause of 2.7 s on an overloaded machine |
| The seal and its manifest inherit the class of the most urgent work that waits for them | Not measured alone |
| Such a seal gets only 1.5k stable holders, on a site with over 36 stable devices. Merges and repairs that are not urgent wait for the drain's end | 84 instead of 224 B for each write, by count |
| A seal trains its dictionary on 40 MB, with a sixth of the schema sample and a quarter of the planning sample | For 100 MB: 4.1 instead of 10.9 core-s, 2.1 instead of 7.6 s, 1.4% larger. With 20 MB it is 6.9% larger. Adaptive sections are 3.6% larger, and encode at 18 instead of 47 MB/s |
| While 24 devices wait with 384 writes or more, the next 24 encode their turn as a block, on a thread of low priority. A turn that comes first is sent in zstd | Before the first seal holds it back, the drain saves 6,800 to 8,000 writes a second, against 5,700 to 6,200. A bundle has 122 instead of 108 B for each write |

A small write counts as 1 kB toward these limits, because the tail's maps take about that much for each entry.

### Results

`experiments/backlog-drain/measure.py`, three alternating runs of each build on an idle 32-core AMD EPYC virtual machine. Four labs ran at once, on 12, 11, 5
and 4 cores. Its outage queues 450,000 to 500,000 writes, so 0.4.0 pauses only once and briefly. The two long cases were stopped before the audit.

| | 0.4.0 | Now |
|---|--:|--:|
| Writes a second, over the whole drain | 4,120, 4,050, 4,150 | 5,100, 4,600, 5,040 |
| Longest pause, s | 18, 20, 16 | 1.8, 1.8, 2.0 |
| The spare's peak memory, GB | 2.37, 2.37, 2.39 | 1.55, 1.62, 1.45 |
| Ready after a second death 40 s into the drain, s. The first spare took 24 | 49, 51, 53 | 50, 40, 39 |
| Drain of 22,000 writes after the reference's outage, with 5 GB of history, s | 12.0, 12.9, 10.9 | 12.1, 13.3, 13.0 |

The pause is sampled four times a second from the status, and includes the start of service. One run of 670,000 writes on an overloaded machine was audited, with no
violation, a longest pause of 1.8 s and 1.96 GB. Another, of 700,000, had reached 2.2 GB a minute into its audit. Not measured: the p99 of a device without a backlog, which the lab does not report, `adverse.toml`, small increments,
a spare of two cores, and small caps.

### What stood in the way then

- **180 s.** From the first seal on, the drain saves about 4,500 writes a second, so 1.1 million would take about 230 s. The spare then uses 2.6 of its 4 cores, and the link
  carries 25 Mbit/s: backlogs wait at their limit, because only one seal runs at a time. By count, a cycle takes about 14 s for 63,000 writes. Its steps are serial: training, encoding,
  placement, two steps of the manifest, the commit, and the installation, which copies the remaining tail. Their shares were not measured.
  The next step is to build a seal while its predecessor is placed. That needs several built seals in `SpaceLedger`, and a failed seal must abandon its successor. A higher limit
  would help too, but costs the memory and the second death.
- **A second death within 1.2 times the rest.** The tail has 50,000 to 130,000 writes. `TailRecovery` decodes its bundles on the thread that schedules the pull, and the
  replay follows the last stripe on one thread, at about 100 µs a write. The link is idle for over 10 s meanwhile. A bundle's remainders give its positions without its blocks, so
  decoding can move to other threads; [an earlier patch](tail-replay.md) has a parallel replay. The drain's seals also add 56 B for each write to the pull until they are merged.
- **2 GB.** The longer runs reach it. The store's caches alone may take 640 MB, and the merges that follow the drain add to the peak. Which part grows was not measured.
- **Short drains** are unchanged. Their backlogs are too small for blocks, and their time is the wait at the start of service and the ramp of the turns' spacing.
- A new write still waits behind a bundle that is being applied.

### Seals built ahead, and stated outcomes

The next seal is now built while the current one is placed and published. It takes no space until then, so the ledger and the placer are unchanged, and a failed seal only drops
it. A successor [takes over the tail's outcomes](tail-replay.md#stated-outcomes). Neither was measured alone. These runs had a virtual machine of 8 cores each, which the lab and
600 devices shared with the spare; the lab reported each host as a bottleneck. None had a violation.

| | Runs | Target |
|---|--:|--:|
| Drain of `backlog.toml --scale 0.25`, s | 225, 251 | 180 |
| Longest pause, s | 1.7, 3.7 | 2 |
| The spare's memory, GB | 1.99, 1.97 | 2 |
| Ready after a second death 40 s into a drain, s | 34.0, 36.8, 34.9 | 1.2 times the next row |
| Ready of the first spare, s | 24.8, 23.3, 23.3 | |

The second spare starts 1 s after the death, and in the first run waited 3.9 s for its election. The rest is the transfer of the tail and of the drain's seals: the link is 90% busy until it serves.

The drain is no faster than the estimate without this change. The spare now uses 76% of its cores and the link 78% of its airtime, so processor time is the next limit.
In a profile, glibc's allocator took 20% of it. One run each with jemalloc and mimalloc, on an overloaded machine, showed nothing; compare them on an idle one.

### Decoding the blocks that a drain reads

On a machine of its own, the build before this change drained `backlog.toml --scale 0.25` in 184 s, with a longest pause of 1.8 s and 1.95 GB, in one run, and without relay in 220 s, with 1.7 s and 1.95 GB, in another. The lab reported both hosts as bottlenecks. That is about 900,000 writes; the others are on absent devices.

Profiles of drains on an overloaded machine gave these shares of the spare's processor time:

| Work | Share |
|---|--:|
| The main thread and the seals: training, encoding and checking | 25 to 50% |
| Decoding uploaded blocks, encoding bundles, and reading their records ahead | 15 to 35% |
| Applying | 10 to 20% |
| Point reads | 10% |
| Of all these, decoding sections of the restored history | about 20% |

The background decoding started after 45 s at a low priority, and the store switched to its result only at the end. In two of those drains it never got there. A block is now decoded at once, at normal priority, when
reads have decoded half of its size, and the store switches after every 16 blocks. By count, a short drain on 20 GB reaches an eighth. The gain was not measured by itself.

**The allocator stays.** With mimalloc preloaded, in one run on that machine, the allocator's share fell from 17% to under 10%. The spare's peak was 2.14 GB against 2.07, and a device's process, which is the same program, took 61 MB.
jemalloc was not run again, and neither ran on an idle machine.

### The applying thread, and the order of turns

Three instrumented drains of 210,000 to 320,000 writes ran side by side on a 32-core virtual machine whose host was overloaded: its processors waited longer than they ran. They reached only
1,500 writes a second, and were stopped before their audits, so their times say nothing. Their queues do. These are the means of consecutive periods of 25 s in the run with the old order:

| | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Saved batches that wait to be applied, of at most 64 | 15 | 50 | 53 | 60 |
| Share of the time in which backlogs wait for a seal | 0% | 0% | 7% | 27% |
| Blocks that are prepared and wait for a turn | 12 | 15 | 14 | 12 |

The spare used half of its cores, and the link 62% of its airtime. So neither the seals nor the devices' encoding held the drain back, as had been assumed, but the one thread that applies.

A bundle's records are read ahead into the cache of states. Once that is full, it admits a new entry only to a small probationary part. A unit test shows that it loses most of 20,000 new
entries, fewer than the waiting bundles have. The applying thread then decodes those records again. That this explains the whole queue is an inference; no profile confirmed it.

| Change | Purpose |
|---|---|
| States that were read ahead stay in a map of their own until their writes are applied | Each record is decoded once, and not by the applying thread |
| No bundle enters the log while two wait to be applied | A new write waited behind 64 batches, which is over 6 s |
| Up to 128 writes beyond a device's credit go first, in ordinary batches, also while backlogs wait for a seal | 20 devices that had no backlog at the start had a p50 of 29 s and a p99 of 128 s. Their turns had the lowest weight |
| Then a backlog with over a twelfth of all waiting writes, then those below 1,000 writes, shortest first | The weights ended at 3,200 writes, so the busiest device got no more turns than a hundred others. In the run of 262 s, the last tenth of the devices took 50 s |

None of them has a time of its own. With all of them, `backlog.toml --scale 0.25` drained in 179 s on a machine of its own, with a longest pause of 1.9 s and 1.67 GB, and without relay in 184 s. That is one run
each, so the target is reached but not held. The last section has more runs.

A window of 120 instead of 80 ms for a bundle's chunks changed nothing while the applying thread was the limit, and was not kept.

### Other sites

One run each, without a violation, and before those changes unless noted:

| Case | Writes | Drain | Longest pause | Memory | Machine |
|---|--:|--:|--:|--:|---|
| A spare of two cores | 1.1 million | 241 s | 2.3 s | 1.96 GB | Idle, 8 cores |
| Writes of about 200 bytes | 1.1 million | 126 s | 0.8 s | 1.94 GB | Idle, 8 cores |
| `counters.toml --scale 0.05`, after those changes | 93,000 | 52 s | | 0.46 GB | Overloaded |
| Caps of 12 and 24 MB, 1 GB of history | 320,000 | 195 s | | 1.5 GB | Overloaded |

### What stands in the way of the other targets

- **180 s, and pauses of 2 s.** Three seeds on 8 cores took 169, 179 and 181 s, with longest pauses of 2.0, 1.9 and 3.0 s and at most 1.7 GB. In the fastest, the link was 93% busy, and three quarters of its bytes went down,
  as tail fragments and stripes. In the slowest, the host was saturated: 1% of the packets were 38 ms late, and the link was 79% busy.
- **A device without a backlog.** Its p50 is now 0.8 s and its p99 6.0 s, instead of 29 and 128 s (one run). The link was 95% busy, and the host delayed 1% of the requests by 0.5 s. The rest of the p99 is not explained.
- **Two cores, and small caps.** One run each with those changes took 237 s, with the spare at 97% of its cores, and 342 s, with the link 94% busy and twice the bytes going down.
- **The reference's 12 s.** In three runs of 15.0 to 15.5 s, the first 2 s are reserved for each device's first write and for reads. The link is then 86 to 87% busy, and the spare uses half of its cores. It carries
  35 MB, which is 5.6 s of airtime; the rest is the channel accesses of live requests. A turn of about 75 writes takes 400 B for each. Blocks for such turns would save about 6 MB, or 1.3 s, and the
  turns' spacing needs 2 s to reach the link's rate.
- **The 30 s of `adverse.toml`.** In the runs of 41 and 46 s the link is 92 to 97% busy. The live load alone takes 75% of it there.
- **A second death.** It was ready after 31.1 s, against 24.2 s. The tail and the drain's seals add 16% to the pull, and the first saves and reads take 4.8 instead of 2.1 s, with the spare at 62% of its cores.
  The bytes alone nearly use up the allowance of 20%. That drain had ended before the death. In a run with the changes above, the death fell into the drain: 37.9 s against 25.6 s, or 1.48 times, with 30% more bytes in the pull.

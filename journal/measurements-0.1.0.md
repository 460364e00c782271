# Measurements of release 0.1.0

The runs and goals of 0.1.0, as they were published. docs/performance.md has the current figures.

## Rebuild performance

**Time to ready** runs from the start of an empty spare until the whole history is verified, 95% of the connected devices
have had a write saved, and confirmed reads of 1,000 sampled keys have returned the right values.

    pallas lab run scenarios/reference.toml --output out --seed N

The scenario has 600 device processes, 3 million records, 20 GB of history, 300 writes and 300 reads a second, and an
emulated 50 Mbit/s link with 2% loss. 180 devices are away, and the server dies with two ensemble members at the worst
point of the merge cycle. The spare has 4 cores. Each run had a virtual machine with 8 AMD EPYC cores to itself. No run on
this page had a violation, and the lab named no host as a bottleneck.

### The reference rebuild

| Seed | Ready | Stored | Roofline | Link / stored bytes | Drain | Peak RSS |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | **71.5 s** | 371 MB | 59.4 s | 1.18 | 16.4 s | 1.32 GB |
| 5 | 70.0 s | 370 MB | 59.2 s | 1.16 | 16.4 s | 1.31 GB |
| 6 | 68.4 s | 367 MB | 58.8 s | 1.15 | 16.7 s | 1.26 GB |

These runs are of commit 6237ca3. The roofline is the stored bytes divided by the link's rate. The election takes 0.2 s, and
the link is then the bottleneck. Headers, acknowledgements and loss add 7% to the stored bytes. Handshakes, the tail, hedged
requests and the first seconds of the drain are the rest, so the goal of 1.15 is missed.

### Comparisons

| | Seed 1 | Seed 2 | Seed 3 | Stored |
|---|--:|--:|--:|--:|
| Commit 3a0358e | 69.2 s | 69.3 s | 68.5 s | 0.37 GB |
| The baseline: records in key order, zstd -3 | 332.9 s | 336.6 s | 331.3 s | 1.9 GB |
| restic 0.18.1, `--compression max` (`experiments/restic/run`) | 636 s | | | 3.98 GB |

Each seed's two commits ran back to back on one machine, in alternating order. restic limited its own download rate, so it
paid for no headers or loss.

The baseline runs and all runs below used `scenarios/fleet/large.toml`, the same site without the events after the rebuild.
Unless stated otherwise, a row below is one run of commit 3a0358e.

### Other conditions

| Condition | Ready | Notes |
|---|--:|---|
| `--set server.cores=2 --set server.memory=4GB`, seeds 1 to 3 | 100.7, 91.6 and 82.0 s | Peak RSS 0.64 GB. Decoding is the bottleneck, on cores that the lab's other processes also use. The goal was 15% above 4 cores. |
| `--set link.packet_overhead=100us` | 121.1 s | The drain takes 59 s. |
| The server loses power and restarts with its own disk | 5.4 s | It serves after 3.6 s. |
| The spare loses power after 33 s and restarts (6237ca3) | 38.6 s more | 227 MB cross the link for the 190 MB or so that it lacks. |

restore.md covers bursts of loss, slow stations and failing holders. lab-results.md covers
60 GB, 3,000 devices and a fleet of 40 sites.

### Size and kind of data

Set `workload.profile`, `workload.records` and `workload.history_bytes`; see workloads.

| Data | Records | History | Writes and reads a second | Stored | Roofline | Ready | Peak RSS |
|---|--:|--:|--:|--:|--:|--:|--:|
| `field` | 30,000 | 0.2 GB | 300 | 4.7 MB | 0.8 s | 4.9 s | 0.30 GB |
| `field` | 300,000 | 2 GB | 300 | 38 MB | 6.0 s | 11.1 s | 0.41 GB |
| `field`, seed 7 (f8e4dca) | 3,000,000 | 20 GB | 300 | 370 MB | 59.1 s | 71.4 s | 0.70 GB |
| `held-out`, never tuned for | 300,000 | 2 GB | 300 | 68 MB | 10.9 s | 16.1 s | 0.41 GB |
| `hot-key` | 1,500,000 | 2 GB | 300 | 85 MB | 13.6 s | 18.3 s | 0.35 GB |
| `tiny` | 1,500,000 | 2 GB | 300 | 93 MB | 14.8 s | 20.6 s | 0.43 GB |
| `text` | 100,000 | 2 GB | 100 | 145 MB | 23.1 s | 28.6 s | 0.59 GB |
| `irregular` | 300,000 | 2 GB | 300 | 239 MB | 38.3 s | 48.5 s | 0.60 GB |
| `attachments` (f8e4dca) | 2,500 | 0.5 GB | 3 | 257 MB | 41.1 s | 83.0 s | 0.64 GB |
| Synthetic FHIR resources, as a `--trace` | | 85 MB | 20 | 1.1 MB | 0.2 s | 2.7 s | 0.15 GB |

With `attachments` the spare serves after 52.4 s; the 1,000 sampled reads of photos take the rest. The headline depends on
how well the data compresses: at these ratios, 20 GB of `held-out` would take about 2 minutes, and of `irregular` about 7.

## Write performance

    pallas lab run scenarios/write-path/NAME.toml --seed 1 --output out

Each scenario has 600 device processes on the reference link: 50 Mbit/s, round trips of 10 to 40 ms, and 2% loss in bursts.
The load is open-loop and skewed, through the devices' HTTP API: 300 writes/s of 1.8 kB and 300 confirmed reads/s, unless
the row says otherwise. All processes share a virtual machine with 8 AMD EPYC cores and 32 GB, where an fsync takes 0.25 ms;
a phone's slower fsync adds to a write twice. A range covers seeds 1 to 3, and any other figure is from one run. The checker
found no violation in any of them.

### Roofline

| Resource | Least possible with an ensemble of n = 12, k = 3, w = 8 |
|---|---|
| Round trips | Two: 25 ms to the server for the median device, and about 13 ms to the 8th of 12 near members. |
| Waiting | 12.5 ms for the next round, and 4 ms for its fragments to cross the link. With the round trips, p50 is 55 ms. |
| Fsyncs | Two in sequence: the outbox, then the members together with the server. |
| Bytes | For each write, 1.0 kB up and 4 × 0.7 kB down; for each read, 1.0 kB. That is 23% of the link. |
| Packets | Four for each request, with QUIC's acknowledgements, and three for each member and round: 3,840 a second. At 100 µs each, that is 38% of the link. |

### Results

| Scenario | Measure | Result | Goal |
|---|---|---|---|
| `steady` (3 million records) | Time to saved, p50 and p99 | 78 and 167 ms | 80 and 200 ms |
| | Confirmed read, p50 and p99 | **76** and 166 ms | 65 and 180 ms |
| `steady --scale 0.01 --set duration=60s` | Time to saved | 65 to 66, and 149 to 152 ms | |
| | Confirmed read | 64 to 65, and 148 to 151 ms | |
| `background-work` | The higher p99 of writes and reads | 154 to 174 ms | 400 ms |
| `large-write` | The same | 184 to 194 ms | 400 ms |
| `backlogs` | p99 of writes; of reads | **399 to 468**; 347 to 365 ms | 400 ms |
| `ensemble-quarter` | Longest pause in saving | 85 to 91 ms | 250 ms |
| `ensemble-leaves` | The same | 1.6 to 1.8 s | 3 s |
| `throughput-field` | p99 at 1,000 writes/s | 217 to 238 ms | 500 ms |
| `throughput-tiny` | Writes of 200 B | **3,500/s**, where the test machine is saturated | 10,000/s |
| `airtime` | Link use with 100 µs a packet | **78%**; p99 of writes is then 553 ms | 50% |
| `idle` | Link use without and with that overhead | 0.4% and **1.9%** | 1% |
| | Packets from the median device without a role | one in 26 s | one in 20 s |
| `drain` | From the start of a spare to serving | 2.6 to 2.8 s | 5 s |
| | From serving to ready | 1.8 to 1.9 s | |
| | Drain of 55,000 queued writes | 23.9 to 24.8 s | 30 s |

Bold figures miss their goals. The airtime goal is below the roofline of this design. In an idle site, most packets are
heartbeats to the 51 voters and the ensemble. At 3,500 tiny writes a second the link is 34% busy, so 10,000 would nearly
fill it.

device-performance.md has a device's local latency and memory.

### Cost to devices

These are the medians of the report's `device_costs`, for 24 hours at peak load and for 24 idle hours.

| Role | Fsyncs | Flash written | Packets sent | Idle: fsyncs | Idle: flash | Idle: packets |
|---|---|---|---|---|---|---|
| Ensemble member | 3.3 million | 158 GB | 3.7 million | 1,400 | 16 MB | 52,000 |
| Voter | 42,000 | 1.8 GB | 225,000 | 1,000 | 12 MB | 53,000 |
| Other | 36,000 | 1.7 GB | 161,000 | 0 | 0 | 3,400 |

The flash figures are the store's own upper bound; the kernel counted a third less for members. A member writes about
five SQLite pages for each fragment of 2.3 kB.

A member on battery is replaced after 100,000 batches, or 40 minutes at peak, if an equally stable device has stored fewer
that day. Charging devices are not rotated, so on a busy site they bear this wear all day.

### Overload

| Queue | Bound | When it is full |
|---|---|---|
| Outbox | The device's storage cap | The app gets `storage_full` |
| A device's offers | Its credit, at most 512 kB | Writes wait in its outbox |
| Large writes in transit | 48 MB | Grants wait, in order of request |
| Unsaved fragments | 256 kB or 64 batches | Offers wait for their turn |
| Saved batches before the record store | 64 | The same |
| Unsealed writes | 512 MB | The same |
| Unanswered reads | 1,024 a device, 16,384 in all | The read is refused, and can be retried |

Devices take turns of 32 kB, and one with at most 8 kB queued goes first. In `overload`, the site saved 1,400 writes/s while
the test machine managed to offer 1,800, and reads kept a p99 of 0.7 s. The backlog was gone 10 s after the load fell.

`PALLAS_LOG=pallas_server::runtime=debug` logs each step of the server's write path that takes 30 ms or more.

### Beside etcd

Three-node etcd 3.4.16 and a site of seven devices, on loopback with fsync (script). The
table gives p99 in milliseconds, from three alternating runs for 1.8 kB.

| Writes/s | 1.8 kB: etcd | 1.8 kB: Pallas | `hot-key` puts: etcd | `hot-key` puts: Pallas |
|---|---|---|---|---|
| 1,000 | 15 to 18 | 25 to 38 | 10 | 29 |
| 4,000 | 23 to 28 | 69 to 95 | 15 | 45 |
| 6,000 | 54 to 65 | 212 to 800 | 22 | 63 |
| 8,000 | 86 to 231 | saturated | 42 | 87 |
| 12,000 | saturated | | 109 | 234 |
| 16,000 | | | saturated | saturated |

Pallas reaches three quarters of etcd's rate with the large writes, and the same rate with the small ones, at a higher p99.
The goal of twice that rate is missed.

The two promise different things. etcd keeps a write on two of three servers, survives the loss of one, and leaves retries to
its client. Pallas fsyncs a write in an outbox, then on the server and five of seven devices, with encryption. It survives the
loss of the server and two devices, and applies each write exactly once.

## Device performance

From one run of `cargo bench --bench device_api`: nine devices and a server on loopback, with 20,000 subscribed records
of 1.8 kB, calling the two APIs alternately. The machine had 8 AMD EPYC cores, shared at a load average near 40,
so the times are upper bounds. Rows of 1 MB and more have five samples.

| Operation (ms) | Rust p50 | Rust p99 | HTTP p50 | HTTP p99 |
|---|--:|--:|--:|--:|
| put until saved, 1.8 kB | 15.24 | 113.86 | 16.51 | 97.72 |
| confirmed get, 1.8 kB | 1.89 | 9.87 | 2.42 | 11.13 |
| 100 changes | 9.01 | 23.74 | 10.67 | 19.75 |
| history of 100 | 3.83 | 15.28 | 7.05 | 17.13 |
| confirmed list of 100 | 9.32 | 20.01 | 12.10 | 26.59 |
| confirmed list of 2000 | 111.96 | 151.49 | 128.78 | 458.55 |
| confirmed name search | 4.44 | 15.06 | 6.07 | 19.47 |
| put until saved, 1 MB | 572.31 | 847.46 | 712.46 | 787.62 |
| confirmed get, 1 MB | 21.48 | 47.58 | 42.32 | 76.00 |
| local list of 100 | 1.15 | 327.86 | 1.79 | 289.67 |
| local list of 2000 | 22.93 | 27.42 | 36.35 | 42.12 |
| local name search | 0.20 | 4.42 | 0.38 | 7.05 |
| local put, 16 MiB | 312.77 | 339.74 | 333.19 | 345.95 |
| local get after 5 puts, 16 MiB | 278.44 | 355.13 | 483.94 | 563.16 |
| local put, 1.8 kB | 1.11 | 7.79 | 1.89 | 10.83 |
| local get after 2000 puts, 1.8 kB | 0.18 | 236.20 | 0.52 | 437.03 |
| local patch | 0.91 | 3.08 | 1.54 | 5.47 |
| local increment | 2.65 | 31.08 | 4.15 | 32.43 |
| local get after those edits | 0.03 | 67.02 | 0.18 | 76.04 |
| local get from the cache | 0.08 | 7.67 | 0.21 | 10.65 |
| local delete | 3.87 | 15.92 | 4.62 | 16.13 |
| local batch of 1000 | 43.89 | 59.53 | 87.93 | 107.73 |
| 100 pending writes | 0.89 | 7.48 | 2.31 | 17.44 |
| local attachment write, 10 MB | 399.53 | 506.58 | 516.51 | 567.99 |
| local attachment read, 10 MB | 64.88 | 98.97 | 131.64 | 212.46 |

| `pallas device` after | PSS | RSS | Heap and stacks |
|---|--:|--:|--:|
| small writes and reads | 5122 kB | 19468 kB | 3220 kB |
| queries of the subscription | 12280 kB | 26712 kB | 10336 kB |
| all operations | 12289 kB | 26788 kB | 10284 kB |

PSS divides the program's code between nine processes; a lone process would approach its RSS. Memory is sampled between
operations, and is higher while a large write is in progress.

A local put of 1.8 kB costs 1.02 fsyncs and at most 40 kB of flash writes. Alternating with a bare write and fsync
(p50 0.72 ms), a put over HTTP took 3.91 ms, which misses the goal of one fsync plus 1 ms on this loaded machine.
Loading the subscription took 4.1 s. The first local query after a change scans the subscription (the p99 of "local
list of 100"), and the first local read of a record replays its pending writes.

On the machine of the write benchmarks, a `PUT` to an idle device returns in 0.93 ms (p99 2.0 ms),
its fsync included. Under their load, each of the 600 processes has a PSS of 2.0 to 3.3 MB. A lone process has 15.8 MB.

## Lab results

What the lab has shown on real processes. All runs used virtual machines with 4 GiB per core, and an emulated
link of 50 Mbit/s with 2% loss. Unless stated otherwise, a run had one machine with 8 AMD EPYC cores. Each time comes
from one run. The headline rebuild is in performance.

### Faults

| Run | Commit | Result |
|---|---|---|
| `stampede`, `zombie`, `rival-spares`, `death-during-rebuild`, `damaged-devices` | 6237ca3 | No violation; 3 observations were undecided. |
| `random.toml`, seeds 1001 to 1200 | 6237ca3 | No violation; 2 observations were undecided. |
| `damaged-devices`, and the 48 of those seeds that draw `corrupt` | cc3b962 with the changes of 88d4961 and fb463a8 | No violation. Seed 1161 failed without fb463a8: 9 pending writes were dropped without a report. |
| `machine-faults.toml` on 8 machines | 7f4893d | 20 successions and 60,001 saved writes; no violation. |
| `many-shards.toml`, 1,000 shards on one machine | dfdc738 | 100 sites in 74 s, merged in 1.4 s; no violation. |
| 86,521 synthetic FHIR resources (`smart-on-fhir/sample-bulk-fhir-datasets`) as the `--trace` of `small/rebuild.toml` | 7f4893d | Every record was equal after the rebuild. |

The 8 machines held the coordinator, three servers and four groups of 10 devices. About every 15 s, a server's machine
lost power, was paused, was cut off in one or both directions, or lost its disk. Device machines lost power, all four at
once too, and one each was paused, was cut off and lost its disk.

The runs of the first three rows shared their machines, and nearly all named the host as a bottleneck.

`corrupt` can destroy pending writes, which the checker accepts if the device reports it. Those of the 48 seeds that
destroy, wipe or roll back no device lost 43 pending writes in all. Three defects are open:

- A repair can lose many writes at once: 23 with seed 1069, and 12 with seed 1142. The cause is not established.
- After a power loss, damage to the last commit of a store looks like a torn append and is not reported.
- A device that has lost its store key can log the same unreadable entries as `lost` again after each restart.

### The fleet

`scenarios/fleet.toml` at commit 3a0358e: 40 sites and 12,000 device processes on 120 machines with 508 cores and an MTU
of 1,500 bytes. Each site had a machine for its coordinator (2 to 8 cores), one for its servers (4) and one for its
devices (4 to 8). Under load, all servers were destroyed at once with two devices each, and 40 spares started a minute
later. There was **no violation**.

    pallas lab run scenarios/fleet.toml --hosts hosts.txt --shard I/120 --start-at TIME --output out
    pallas lab run scenarios/fleet.toml --site large-1 --output alone

Of the 22 sites without a further fault, eight were also run alone on one machine. Five of them were within 1.2 times
that time. Three 1 GB sites were not: they took 1.5 to 2.6 s longer. Their writes also took 20 to 32 ms longer before any
fault, which suggests the network tunnels of their 2-core coordinators; this was not tested.

| Site, slowest first | Devices | History, GB | Ready, s | Alone, s | Ratio | Further fault |
|---|---|---|---|---|---|---|
| large-4 | 600 | 20 | 70.1 | | | |
| large-1 | 600 | 20 | 69.9 | 70.0 | 1.00 | |
| large-3 | 600 | 20 | 69.1 | | | |
| large-2 | 600 | 20 | 69.1 | | | |
| small-7 | 300 | 1 | 44.3 | | | Device machine cut off for 30 s* |
| small-8 | 300 | 1 | 43.9 | | | Device machine cut off for 30 s* |
| small-10 | 300 | 1 | 25.8 | | | Spare's machine lost power* |
| small-9 | 300 | 1 | 24.6 | | | Spare's machine lost power* |
| phone-outage-2 | 300 | 1 | 22.1 | | | All devices lost power for 12 to 17 s |
| small-12 | 300 | 1 | 21.5 | | | Device machine lost power* |
| phone-outage-4 | 300 | 1 | 20.8 | | | All devices lost power for 12 to 17 s |
| small-11 | 300 | 1 | 20.6 | | | Device machine lost power* |
| phone-outage-3 | 300 | 1 | 20.5 | | | All devices lost power for 12 to 17 s |
| phone-outage-1 | 300 | 1 | 20.5 | | | All devices lost power for 12 to 17 s |
| partition-2 | 450 | 2 | 12.4 | | | Ward cut off |
| medium-2 | 450 | 2 | 10.8 | | | |
| spare-outage-2 | 450 | 2 | 10.4 | | | Spare lost power; time from its second start |
| partition-1 | 450 | 2 | 10.4 | | | Ward cut off |
| spare-outage-1 | 450 | 2 | 10.0 | | | Spare lost power; time from its second start |
| medium-1 | 450 | 2 | 9.7 | 10.6 | 0.92 | |
| small-6 | 300 | 1 | 9.4 | 6.8 | 1.39 | |
| small-4 | 300 | 1 | 8.8 | 7.0 | 1.25 | |
| small-2 | 300 | 1 | 8.4 | 6.9 | 1.22 | |
| small-3 | 300 | 1 | 7.9 | | | |
| small-1 | 300 | 1 | 7.8 | 7.7 | 1.02 | |
| small-5 | 300 | 1 | 7.2 | | | |
| zombie-3 | 150 | 0.5 | 5.5 | | | Old server returned from a disk copy |
| tiny-9 | 150 | 0.5 | 5.2 | | | |
| tiny-4 | 150 | 0.5 | 5.1 | | | |
| tiny-6 | 150 | 0.5 | 5.1 | | | |
| tiny-2 | 150 | 0.5 | 5.1 | 4.9 | 1.03 | |
| zombie-4 | 150 | 0.5 | 5.0 | | | Old server returned from a disk copy |
| zombie-1 | 150 | 0.5 | 4.9 | | | Old server returned from a disk copy |
| tiny-7 | 150 | 0.5 | 4.9 | | | |
| zombie-2 | 150 | 0.5 | 4.9 | | | Old server returned from a disk copy |
| tiny-3 | 150 | 0.5 | 4.8 | | | |
| tiny-10 | 150 | 0.5 | 4.8 | | | |
| tiny-5 | 150 | 0.5 | 4.6 | | | |
| tiny-1 | 150 | 0.5 | 4.6 | 4.4 | 1.05 | |
| tiny-8 | 150 | 0.5 | 4.6 | | | |

\* Applied from outside to the whole machine, before the site was ready. The other faults are events of the scenario.

### Limits

| Scenario in `scenarios/limits/` | Commit | Stored | Link | Serving | Ready | Drain | Peak RSS |
|---|---|---|---|---|---|---|---|
| `3000-devices.toml` (20 GB) | 3a0358e | 383 MB | 499 MB | 77.3 s | 84.5 s | 23.9 s | 0.9 GB |
| `100-gb.toml --scale 0.6` (60 GB) | dd481a3 | 1,174 MB | 1,299 MB | 207.1 s | 209.5 s | 32.6 s | 1.5 GB |

Neither run had a violation.

- **History.** Time to ready follows the stored bytes: 0.18 s per MB at 60 GB, and 0.19 at 20 GB. 100 GB has not been
  run: its preload needs an estimated 38 GB of disk, and the machines had 25 GB.
- **Devices.** 3,000 devices take about 14 s longer than 600. Each connected device needs a handshake, the epoch
  certificate and a first saved write, all on the same link. The lab named the host as a bottleneck of this run: 1% of
  the packets were 35 ms late.

### What a run needs

| Run | Preload | Memory | Disk |
|---|---|---|---|
| `reference.toml` | 5 to 6 min | 7 GB | 14 GB |
| `limits/3000-devices.toml` | 7 to 8 min | 12 GB | 17 GB |
| `limits/100-gb.toml --scale 0.6` | 14 min | 6 GB | 23 GB |

Eight cores carry 12 concurrent runs of `random.toml`. A machine that holds only devices needs about one core per 75.

## Restore

    pallas lab run scenarios/restore/plain.toml --output out

These scenarios have 150 devices, 5 GB of history in 89.7 MB, and a 50 Mbit/s link with 2% loss. The stored bytes alone
take 14.3 s of it. Link bytes include the election, the tail and the live load. The runs used seed 1 on an 8-core AMD EPYC
virtual machine; the last column gives a run during which other jobs overloaded it. None had a violation.

| Scenario | Time to ready | Link / stored bytes | Overloaded host |
|---|--:|--:|--:|
| `plain` | 18.1 s | 1.18 | 25.6 s |
| `burst-loss`: 5%, in bursts per device | 19.8 s | 1.21 | 30.9 s |
| `failing-holders`: 30 damaged, 50 leave | 20.7 s | 1.31 | 31.1 s |
| `changing-rate`: 10 s at 10 Mbit/s, which cost 8 s | 26.6 s | 1.19 | 32.5 s |
| `plain` with `--set link.packet_overhead=100us` | 28.6 s | 1.19 | |
| `slow-stations`: 30 devices at 2 Mbit/s | 77.5 s, 81.9 s | 1.22, 1.25 | 81.7 s |
| `reused-disks`: restart with its own disk | | 0.05 | 3.6 s |
| All holders push everything (`experiments/all-push/run`) | | 4.40 | 70.6 s |

In `plain`, the busiest device uploads 0.9 MB; when all push, 3.3 MB.

**Slow stations are a limit.** The airtime estimate separates them from the others only in part, so they still take most
of the link's time. Moving such devices closer to an access point, or switching them off, shortens a rebuild.

## Record store

The default generator profile, 3 million records and 20 GB of history, on an 8-core AMD EPYC virtual machine whose page
cache holds the files. Each figure is from one run of the store alone. The benchmark checks the answers against a model.

```sh
measure="cargo run --release --example measure_store -- DIR"
$measure load --indexes
taskset -c 0,1 $measure rebuild
taskset -c 0-3 $measure reopen
taskset -c 0-3 $measure merge 4GiB
```

| Phase | Cores | Time | Peak RSS |
|---|---|---|---|
| Generate and stage the history | 8 | 135 s | 0.55 GB |
| Build its 11 segments | 8 | 116 s | 1.33 GB |
| Ingest all stripes | 2 | 63 s | 0.22 GB |
| Then build three indexes | 2 | 15 s | 0.40 GB |
| Reopen | 4 | 0.1 s | 0.01 GB |
| Merge 4 GiB | 4 | 70 s | 0.81 GB |

`records/` then takes 4.8 GB. A bulk load into a site that has indexes keeps its runs until its end, and peaks at 11 GB.

With these three indexes defined, the reference site was ready after 68.6 s (one run, seed 1).

| Query, after a rebuild on 2 cores | p50 | p99 |
|---|---|---|
| One record, starting with empty caches | 0.06 ms | 0.5 ms |
| History of a record that was just read | 0.02 ms | 0.1 ms |
| List of 100 records | 2.4 ms | 4.8 ms |
| 100 changes from a random position | 16 ms | 27 ms |
| Patients by family name, ignoring case, up to 100 | 4.7 ms | 8.8 ms |
| Patient by registration number | 0.7 ms | 2.9 ms |

## Import and export

One run each on an 8-core AMD EPYC virtual machine, against the server of this site of 600 devices on a 50 Mbit/s link:

```sh
pallas lab run scenarios/reference.toml --output out --scale 0.001 --set 'events=[]' --set duration=40m \
    --set workload.writes_per_second=10 --set workload.reads_per_second=10 &
pallas import --data-dir out/work/nodes/primary FILE
```

| Operation | Time |
|---|---|
| Import 1 row | 1.9 s |
| Import 31,824 CSV rows of food prices | 3.6 s |
| Import 86,521 FHIR resources (16 files, 78 MB) | 11 s |
| Import 3 million generated records (5.2 GB) | 645 s |
| Repeat that import, which writes nothing | 243 s |
| Export 1 record | 0.01 s |
| Export 25,785 records as CSV | 0.7 s |
| Export 121,385 records as NDJSON | 1.8 s |
| Export 3.1 million records as NDJSON | 111 s |

During the large import the server peaks at 1.39 GB of memory and the command at 0.53 GB, and live writes wait for up to
the 20 s of one chunk.

## Simulator

All 1,000,000 seeds of `3000000..4000000` pass with `--profile simulation`. That takes 21 core-hours, or 76 ms a seed, on
8-core AMD EPYC virtual machines. After a forced recovery, the excluded devices return one at a time, so their simultaneous
return is not covered.

Every run prints how often it reached each rare state. In 980,000 of these seeds, each fault struck in at least 94,597 seeds, and
a server died in each phase in at least 7,798.

| State of the protocol | Seeds | State of the protocol | Seeds |
|---|---:|---|---:|
| `StaleEpochRefused` | 251,905 | `DuplicateWriteOffered` | 360,904 |
| `PromiseOverridden` | 35,494 | `LargeWriteAbandoned` | 2,584 |
| `PreVoteRefused` | 977,713 | `ForcedRecovery` | 45,548 |
| `ClaimAbandoned` | 182,198 | `PredecessorWaived` | 5,073 |
| `JointValueAdopted` | 121,977 | `BatchSalvaged` | 22,386 |
| `SteppedDown` | 225,864 | `SegmentsMerged` | 328,389 |
| `StripesPrefetched` | 822,381 | `MergeStaged` | 234,419 |
| `ReelectedWhileServing` | 196,522 | `FragmentRepaired` | 741,992 |
| `RegressedMember` | 290,443 | `StripeNarrowed` | 30 |
| `ClosedExtentRecovered` | 606,207 | `AuditFoundLoss` | 361,365 |
| `PartialBatchCut` | 18,915 | `JobAbandoned` | 193,763 |
| `DamagedTailFragment` | 4,037 | `LocalStripeReplaced` | 200,445 |
| `LocalBatchReused` | 412,299 | `StripeIncomplete` | 333,495 |
| `TailRewritten` | 801,004 | `DeletionAboveFloorRefused` | 35,866 |
| `EnsembleChanged` | 906,460 | `UnreadableOutboxEntry` | 187,010 |
| `UnsavedBatchesResent` | 745,320 | `ReadOvertakenByRelease` | 11,299 |
| `VotersChanged` | 850,748 |  |  |

| State of the site | Seeds | State of the site | Seeds |
|---|---:|---|---:|
| `WriteSaved` | 979,988 | `UnsyncedTransactionLost` | 368,511 |
| `ConfirmedRead` | 979,983 | `UnsyncedBatchLost` | 199,858 |
| `LocalReadOfOwnWrites` | 945,681 | `UnsyncedBatchTorn` | 199,921 |
| `ReadRefusedWhileRestoring` | 679,173 | `OutboxPlaceholderLogged` | 124,124 |
| `EpochCertified` | 979,999 | `ImportCommitted` | 109,233 |
| `UncommittedValueAdopted` | 242,557 | `DrillPassed` | 170,654 |
| `WriteSavedAfterSuccessorCertified` | 1,607 | `ProgressWithAbsentDevices` | 978,942 |
| `TwoServersServing` | 25,511 | `RebuiltAfterTwoLosses` | 930,977 |
| `MessageDuplicated` | 489,300 | `RebuiltAfterFlood` | 43,760 |
| `MessageLost` | 978,623 | `BlockedBeyondFaultBound` | 5,263 |

## History checker

The benchmark synthesizes 15 minutes of 600 devices: 270,000 writes, 270,000 reads, 540,000 status samples and an outage
of 150 s.

    cargo build --release -p pallas-lab --example measure_checker
    target/release/examples/measure_checker record DIR    # [--profile NAME --records N --history-bytes SIZE]
    /usr/bin/time -v target/release/examples/measure_checker check DIR

| Preload | Time to check | Peak RSS |
|---|--:|--:|
| `field`, 3 million records, 20 GB | 22 s (worst of 3 runs) | 2.5 GB |
| `hot-key`, 150,000 records, 200 MB | 40 s (1 run) | 1.3 GB |

The full-size record takes 1 GB of disk. Generating its trace, building the model and writing it took 320 CPU seconds and
1.3 GB. The machine had 8 AMD EPYC cores, shared at a load average of 20 to 30.

The time of an `available` read grows with the number of live writes to its key, so a run with one dominant key costs
quadratic time.

## A simulated year

Each case has 10,000 deaths and seed 1. The share of rebuilds that wait at most:

| Devices | Stable | No wait | 1 min | 10 min | 1 h | 12 h | Longest wait |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 600 | 12 | 100% | 100% | 100% | 100% | 100% | 0 |
| 150 | 12 | 99.97% | 99.98% | 100% | 100% | 100% | 6 min |
| 600 | 5 | 97.76% | 97.89% | 98.79% | 99.80% | 99.84% | 39 h |
| 150 | 5 | 90.78% | 91.26% | 95.05% | 99.68% | 99.88% | 39 h |
| 600 | 0 | 96.67% | 96.79% | 98.09% | 99.62% | 99.78% | 14.5 h |
| 150 | 0 | 66.58% | 66.78% | 70.61% | 83.89% | 97.46% | 32 h |

| Devices | Stable | No wait, half of the devices online | Writes can be saved, 9 online | Repairs and merges, busiest week | Checks that said "ready" | Of those, wrong |
|--:|--:|--:|--:|--:|--:|--:|
| 600 | 12 | 100% | 100.000% | 0.07% of the link | 9,975 | 0 |
| 150 | 12 | 100% | 100.000% | 0.07% | 9,800 | 0 |
| 600 | 5 | 99.72% | 100.000% | 0.09% | 2,171 | 0 |
| 150 | 5 | 99.78% | 100.000% | 0.10% | 435 | 0 |
| 600 | 0 | 99.98% | 100.000% | 0.11% | 2,089 | 0 |
| 150 | 0 | 99.05% | 98.94% | 0.11% | 0 | 0 |

A site of 150 devices with no stable one has at most 7 devices awake at night. On 5 days of the year its voters lacked a
quorum in the daytime too, and it saved nothing until they returned. Its check never says "ready".

### On real processes

| `pallas lab run scenarios/…` | What happens | Stored | Time to ready |
|---|---|--:|--:|
| `night-failure.toml` | 138 of 150 devices leave; the server dies with 2 of the other 12 | 19 MB | 6.0 s |
| `absent-teams.toml` | 80 devices return after 4 and 10 days, and the other 70 leave | 19 MB | 7.5 s |
| `scarce-storage.toml` | Caps of 2.4 and 8 MB, 472 MB in all; 15 devices are away | 90 MB | 18.2 s |

Each ran once, with no violation, on a busy 8-core AMD EPYC virtual machine.

## Workload profiles

| Profile | `--records` | `--history-bytes` | Records created | Bytes a write | Versions a record | zstd -3 | zstd -19 | Grouped, zstd -19 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `field` | 3000000 | 20GB | 2,941,306 | 1,826 | 3.72 | 5.05 | 7.41 | 16.22 |
| `tiny` | 150000 | 200MB | 150,209 | 201 | 6.63 | 5.45 | 7.51 | 10.96 |
| `hot-key` | 150000 | 200MB | 149,993 | 189 | 7.04 | 6.66 | 9.27 | 9.46 |
| `irregular` | 30000 | 200MB | 29,617 | 1,279 | 5.28 | 2.67 | 3.79 | 5.73 |
| `text` | 10000 | 200MB | 9,956 | 4,694 | 4.28 | 5.00 | 8.39 | 10.74 |
| `attachments` | 1000 | 200MB | 1,008 | 76,658 | 2.59 | 1.43 | 1.57 | 1.43 |
| `held-out` | 30000 | 200MB | 30,116 | 1,705 | 3.90 | 4.95 | 8.38 | 12.88 |

The last three columns are compression ratios of 8 MB blocks. The first two take the middle of the history in log order.
The third takes a uniform sample of keys, with all versions of a record together. The `field` history has 10,955,801
writes: 89.6% `put`, 6.3% `patch`, 3.5% `increment` and 0.6% `delete`. Its hottest key gets 0.8% of them.

The figures are for seed 1 and 600 devices, with three blocks for `field` and one for the others. They do not depend on
the hardware:

    cargo run --release -p pallas-lab --example measure_workload -- \
        --profile tiny --records 150000 --history-bytes 200MB --sample-blocks 1

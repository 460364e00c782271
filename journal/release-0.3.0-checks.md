# The final checks of 0.3.0

These checks ran on real processes, with a release build of commit e29f476. They do not cover later commits.

| Check | Result |
|---|---|
| 68 black-box regression cases | All pass |
| `random.toml`, seeds 20001 to 20200 | **40 fail.** None lost a write or returned a wrong record |
| `machine-faults.toml` on 8 machines | No violation |
| A rebuild between two machines | Serving after 12.1 s, with every record right |
| 10 of the 40 sites of `fleet.toml` | No violation; worst time to ready 27.2 s, worst drain 43.3 s |

## Random faults

    pallas lab run scenarios/random.toml --seed SEED --set other_binary.path=PALLAS_0_2_0 --output out

Of the 200 seeds, 104 drew hidden groups, 112 nodes of 0.2.0 and 138 `damage_file`. Nine runs shared eight cores, and 101
reported the host as a bottleneck. Each kind of failure also occurred in a run that did not.

| Failure | Count | Seeds |
|---|--:|---|
| Does not settle: hidden groups, and phones at 1 or 2 Mbit/s. All nodes run 0.3.0 | 10 | 20066, 20070, 20079, 20081, 20096, 20128, 20137, 20138, 20150, 20176 |
| The same, with a server of 0.3.0 and devices of 0.2.0 | 13 | 20022, 20024, 20032, 20036, 20056, 20061, 20082, 20126, 20145, 20164, 20174, 20179, 20191 |
| Does not settle under a server of 0.2.0, with phones at 1 to 6 Mbit/s. Seven have no hidden groups | 12 | 20033, 20034, 20035, 20046, 20047, 20067, 20117, 20139, 20140, 20157, 20160, 20162 |
| A device of 0.2.0 reports epoch 0 after damage to its store | 5 | 20002, 20049, 20063, 20098, 20109; also 20034 and 20164 above |

In each run that did not settle, a server was serving, and the connected devices had 740 to 3,523 unsaved writes
three minutes after the last fault. The audit then drained them, except in seed 20140: that run was stopped about 80 s into its
audit, so the checker never judged it. The first two rows are the open defect of [overload.md](overload.md), which was known
only at 1 Mbit/s. The last row is a defect of 0.2.0, whose repair resets the certified epoch; no device of 0.3.0 showed it.

Seeds 19001 to 19144 ran earlier, on c833026, with twelve runs on eight cores, which saturated them. Of these, 19 failed: 10 as
in the first row, 6 as in the third and 3 as in the last.

## Machine faults

Three servers and 40 devices ran on seven one-core machines, and the coordinator on an eighth. In ten minutes, 31 power losses
dropped the machines' unsynced writes: 20 hit one machine for 2 to 20 s, and 11 hit all seven for 4 s. Servers served in 15 epochs.
Of 59,390 write requests, 58,603 were saved and 787 failed; the checker found no accepted write missing. No machine was
partitioned, paused or replaced. A run with another schedule on c833026 had no violation either.

## Two machines

One four-core machine ran 200 devices and the primary, with 3 GB of `field` history (50.9 MB stored) and 200 unsealed writes. The primary
and 60 devices were killed, and the other devices queued 7,000 writes. An empty spare then started on a second machine.

Each direction had 50 Mbit/s, 10 ms of delay and 2% loss. The virtual network between the machines applied these limits, not a
queueing discipline of their kernels. Both had `net.core.rmem_max` and `wmem_max` at 212,992 bytes, instead of the package's 4 MiB.

| Measure | Result |
|---|---|
| Serving | 12.1 s; the stored bytes alone take 8.1 s |
| 1,063 confirmed reads, all right | 15.0 s |
| Queued writes saved | Within 16.1 s |
| Export of the 431,709 imported records | The same SHA-256 before and after |
| Receive buffer overflows | None on the spare |

## Fleet

One site of each kind with at most 450 devices ran on a machine of its own, on Wi-Fi: 3,150 devices in all. The two kinds
with 600 devices and 20 GB, and the whole fleet, did not run.

    pallas lab run scenarios/fleet.toml --seed 20001 --site SITE --output out

| Site | Devices | Ready (s) | Drain (s) |
|---|--:|--:|--:|
| `medium` | 450 | 15.3 | 9.2 |
| `spare-outage`, from the second start | 450 | 14.0 | 8.2 |
| `partition`; the host was a bottleneck | 450 | 19.7 | 7.1 |
| `medium-long-outage-1` | 450 | 16.2 | 32.4 |
| `small-adverse-1` | 300 | 15.6 | 11.9 |
| `phone-outage-1` | 300 | 27.2 | 6.7 |
| `small-long-outage-1`; the host was a bottleneck | 300 | 11.8 | 43.3 |
| `tiny-1` | 150 | 6.0 | 3.0 |
| `zombie-1` | 150 | 6.0 | 2.7 |
| `tiny-long-outage-1` | 150 | 6.8 | 12.0 |

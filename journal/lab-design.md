# The lab: link, power loss and shards

The lab has to run 600 processes on one shared medium, cut their power, and spread over machines. It must do so on a
laptop and in CI, so without privileges. Only the chosen option of each table was built; the others were rejected by
reasoning, not by measurement.

## The link

| Option | Verdict |
|---|---|
| Network namespaces with `netem` | Needs root. One queue for both directions, with a rate and loss bursts per station, needs an intermediate device and a class for each of 600 stations. |
| A test transport inside the product | No real sockets, and the product would know that it is being tested. |
| **A UDP relay with a proxy socket per node** | One thread owns one queue. Nodes see only proxy addresses, so no packet can bypass the medium, and a beacon is the only way to learn a spare's address. |

The relay's weakness is that a busy host makes it late, which looks like a slow product. It therefore records the
lateness of every packet, and the report names the host as the bottleneck when 1% of them were over 5 ms late.

## Power loss

| Option | Verdict |
|---|---|
| SIGKILL | The page cache survives, so a missing fsync goes unnoticed. |
| A FUSE file system, or `dm-flakey` | Needs `/dev/fuse` or root, and one mount per node. |
| **An `LD_PRELOAD` shim with an undo log per file** | Writes go to the real file, and the overwritten bytes go to a log that each fsync clears. A power loss applies the logs backwards. |

The shim does not model lost directory operations or torn writes. The simulator covers torn writes, and runs on separate
machines cover the real file system. Only nodes that an event may hit load the shim, because it slows writes.

## Shards

| Option | Verdict |
|---|---|
| Each shard follows the timeline on its own clock and records its own clients | `devices = "ensemble"` and `server = "serving"` need one view of the site. The checker must treat events within the clock skew as concurrent, which weakens the linearizability check. |
| **One coordinator per site; followers poll it** | The medium is one queue and has to be in one process anyway. The clients and the record sit beside it, on one clock. A follower has no state but its nodes' disks, so its machine may fail in any way. |

The price is one machine per site that must stay up. A step names a node and one of a fixed set of actions; a follower
builds every command line from its own copy of the scenario.

## What the first runs found

| Symptom | Cause | Fix |
|---|---|---|
| With 600 devices, some exited with "address in use". | The machine assigned ephemeral ports from 16384, inside the lab's range. | The range is 8500 to 16383. |
| The primary restarted with 2,032 fewer writes than the model. | The last `pallas import` overstated the bytes still to come, so the server kept that part staged. | The last part declares none. |
| The preload idled for 70 s after a group left. | The server notices a silent, idle device only at its idle timeout. | Leaving devices close their connections: 0.5 s. |
| In the stampede, 1% of the requests were issued 7 s late. | 600 backlogs queued on the trace's fair lock ahead of the arrivals. | One backlog reads at a time. |
| With 3,000 devices, 1% of the packets were 38 to 73 ms late. | First guess: the 2,100 copies of a beacon, sent at once. Staggering them did not help (65 ms). The relay thread was competing with the processes that it woke. | A higher priority for that thread, where permitted: 15 ms at 2 GB and 35 ms at 20 GB, still above the 5 ms limit. Time to ready at 20 GB stayed the same (84.7 and 84.5 s). |
| Two random runs failed: a device exited at its start. | In the product. The device's files were corrupt, and its disk too full for new ones. Fixing the site binding, the first file in the log, only exposed the store key. | The device starts, and waits for space. |
| 24 random runs on 8 cores, and 600 devices on 2 cores, did not drain. | The host was saturated. | 12 runs on 8 cores; 8 cores for 600 devices. |

The preload of 20 GB is bound by the processor: generation and the checker's model take about 2.5 cores, and the import
and the server take over 3, at about 150 MB/s. Building and placing the segments takes about as long again. Its last
wait, of up to 60 s until absent voters are replaced, could be avoided by connecting the groups that will leave later
than the others. That would also lower their share of the fragments and make the rebuild easier, so the wait stays.

**A passing run hid the loss of whole outboxes.** Seeds 1001 to 1200 passed, but one logged 113 `lost` entries. `corrupt`
flips at least one bit in each file, so it destroyed both copies of the store key. With single-bit correction of the key,
seed 1161 failed: a power loss had reverted the commit marker, and SQLite dropped the log after a damaged frame. An fsync
of the marker would slow every write, so the store looks for a frame two commits ahead instead. In the seeds without
another destructive device fault, both changes together cut the lost pending writes from 158 to 43 (one run each). An
untested guess for the rest: the log is not replayed if SQLite reports corruption before the marker is compared.

## Ports

Labs locked their ports with files in the user's temporary directory, and the scripts of the known issues with other files, in
one range of 127.0.0.1. Six sites of 600 devices also filled that range. Now each site takes a random loopback address,
and the lock of a block of ports is a socket, which has the same scope as the ports. A cached site's devices remember the
primary's address of the preload and redial it, so the lab closes that address before any live phase.

## The load of apps

| Question | Rejected | Chosen |
|---|---|---|
| How to measure a subscription's lag | Read each changed record on each subscriber: 2,000 reads a second in `apps.toml`, which change what the device counts as seen. | Poll its `position`. The checker compares pages with the position that they claim, so a false position is a violation. |
| A change that is on its way when the server dies | Count it until it arrives. At a lag of 1 s that is 1.7% of the first minute, so the p99 would be the outage. | Count its lag so far. `time_to_current_s` measures the outage. |
| When subscriptions are current | The first moment with 95% within 5 s. That is the moment of serving, because nothing was saved in the outage. | The start of the first such period that outlasts the drain by 5 s. |
| A gap in the change feed | Allow it, and rely on receipts. An entry whose author got no response could then vanish unnoticed. | The audit lists the unlisted collections by name, and every position must be in one of the lists. |
| The time on disk | Delay accounting needs a system setting. | Sample the threads' states. |

Wrong guesses: a subscription's `failure` was taken as final, but a busy server reports `overloaded` there even on an unlimited
link, so all 420 first loads started at once. And in six runs of random faults, the checker rejected a search's 507 on
a full device, and the marker of a server that erased an abandoned upload. Three of those runs, all with phones of 1 or 2 Mbit/s, never
settled under the subscriptions' traffic; `random-apps.toml` has no slow stations for that reason. Six further seeds of it had no violation.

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

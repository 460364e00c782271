# Restore on demand

A rebuild's time follows the history: 72 s at 20 GB, and five times that at 100 GB. Under the policy `on-demand` (rule S12), a spare
pulls only the dictionaries, the outlines of the blocks and the sections of the tail's records, and then serves. It reuses
[verification in place](verification-in-place.md), the [stripe fetcher](stripe-fetcher.md) and the later copy, and merges by key range do the background rewrite.

## The outline is the start of its block's stripe

The first design gave each segment stripes of directories, filters and index runs. Every merge, erasure and rekey would then have to keep
those consistent with the blocks, and an erased name would survive in one that was missed. As the prefix of the block's own stripe, an outline is
replaced with it, and interleaving lets a spare pull that prefix alone.

| Choice | Instead of | Why |
|---|---|---|
| An index row names a section | A row for each record | A tenth of the space. A search fetches the section anyway |
| Reserved collections are fetched like any other | A list of eager collections | A view cannot be built without its markers, because the read fails |
| A remote record is replayed from all its versions | Ranges for snapshots | A write needs all versions anyway. A long chain costs more sections, in one round |
| Segments under 64 MiB have no outlines | Outlines everywhere | They have no static models, so their sections cannot be decoded alone |

## Remote data is an error

A block's source is local or remote, and every read of a remote one returns `StoreError::Pending` until its section is on the disk. No reader has
a case of its own, so none can forget one. Reads that need no section of their own, such as the change feed and a receipt without its keys, need the whole stripe.

## Rounds need common holders

A range is decoded from any k fragments, so it costs an exchange with each of their holders. These are single runs of `scenarios/on-demand.toml` at
`--scale 0.1`, on a machine that other work kept busy. Times are from the spare's start.

| Placement of outlined stripes | Holders a round | Serving | Ready | Drained |
|---|--:|--:|--:|--:|
| As any other: 8 groups, one fragment on each device | about 150, estimated | 16.0 s | 66.4 s | 112 s |
| **One group, and 3 fragments on each of the 12 largest stable devices** | 9 | 7.6 s | 11.3 s | 28 s |

The second run also sent its requests unordered. A stripe still has 96 fragments, so it has 72 holders, and its margin falls from 72 to 48. A site with
up to 36 stable devices keeps its placement, which already gives each of them several fragments. The pause after a round grows with its holders, so a site
without common holders gets slow misses instead of a collapsed link.

## Long responses need turns

The first camp under this policy was ready after 202 s, and under `records` after 137. Among hidden stations, a response of 10 kB waited for a slot for each
packet. After 1 s the server asked 21 further holders, and after 4 s it pulled the whole stripe: 450 MB in all. The clean cell had never shown that.

| `on-demand.toml --scale 0.1`, s until serving and ready | Clean | Two hidden groups |
|---|--:|--:|
| Responses as small messages, and fixed timeouts | 6.9, 10.4 | 35.3, 44.5 |
| **Responses from 3 kB in turns, and timeouts that follow the response time** | 6.9, 10.3; 6.6, 9.8 | 20.7, 37.7; 13.7, 19.7 |

Each figure is one run on an idle machine. The two changes were not measured apart. A smaller window alone was rejected by count: the slots carry under
100 kB/s, so the 7 MB of the camp's tail would take as long as pulling all records.

## Hidden stations copy the records first

With those turns, the camp served after 81 and 98 s instead of 134, but was ready only after 277 and 299 s. For five minutes it saved a few dozen writes a second, with a tenth
of the link in use. The whole stripes that the timeouts pulled had hidden this. The likely cause is that the frames of slow hidden stations give the sections few slots, and that
those of 700 subscriptions wait in the same queue as the backlogs'. No log of the rounds confirms it.

| Ready, s; then the drain | Sections on demand | **Records first** |
|---|--:|--:|
| The camp | 277, 299; over 500 | 137, 140; 236, as `records` |
| The reference with two hidden groups | 51; 141 | 84; 47, as `full` |
| The same at `--scale 0.1` | 20, 38 | 24.5 |

A spare now copies the records first if it knows of hidden stations when it has read the manifest. That costs the second site 33 s until ready, although its backlog is saved 50 s sooner.
Slow devices would be the better condition, but they connect after that decision. The camp has not run under `on-demand` since.

## At 100 GB

One run on four machines, before those turns: ready after 41.6 s (target 30), drained after 62 s, a p99 of 1.1 s meanwhile, and a complete copy after 33 minutes (45). The checker found no violation.
The 104 MB of dictionaries, outlines and small segments alone take 16.7 s at the link's rate, and the tail's sections and the overheads make that 145 MB. The first saves and reads then take 6.7 s on a link that is
98% busy. Only a smaller table of identifiers would remove enough bytes, and it makes the history a tenth larger again.

At 20 GB the spare serves after 15 s, and the first saves and the 1,000 reads take 4.4 s more, because most of them wait for a round. The p99 while cold is 1.3 to 1.6 s, at 90% airtime; the copy would have to take longer to lower it.

## At 20 GB

One run of `scenarios/on-demand.toml` on an idle machine, before the rounds of the tail were batched. The reference under `full` stored 338 MB, and was ready after 71 s.

| From the spare's start | Measured | Target |
|---|--:|--:|
| Ready; searches | 18.7 s; 16.9 s | 18 s |
| Backlog drained | 31 s | 55 s |
| p99 to saved and of reads during the copy | 1.32 s, 1.29 s | 1 s |
| Complete copy | 359 s | 600 s |
| Stored size | 373 MB, +10.5% | +12% |

The spare pulls 47 MB before it serves, which takes 11 s. During the copy the airtime is 90%. The copy has time to spare, so a lower share for it is the next thing to try for the p99.

In a shortened `departing-holders.toml` at `--scale 0.1`, the voters left with the holders, so the site stopped, as it would under any policy. The second spare
was ready 24 s after they began to return, and the checker found no wrong answer.

## Simulation

Of 600 seeds with `--on-demand`, 278 delayed a write for its records, and none failed. No seed gives up a range, so only the archive's tests cover that.
A later search for the last schema change once pulled every block before service. Nothing failed, so a test now requires those states.

## Limits

- A query has no budget of cold bytes. A large subscription or total fetches all its sections, at the urgency of a backlog or a read.
- The change feed, conflicts and a receipt without its keys pull whole stripes, one at a time. So does a restore for each block with a schema.
- A holder reads and checks a whole fragment, about 20 kB, for each range.
- Any connected holder counts toward the margin, also a phone that is about to sleep. The copy takes the link once the margin falls.
- A range has no tag for each fragment, so a wrong one costs the pull of its stripe.
- During the copy, the server encodes the blocks of backlogs again, because it admits their writes one by one.
- If a defect of the encoder leaves a block without an outline, the rewrite tries that block again and again.

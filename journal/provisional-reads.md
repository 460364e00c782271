# Provisional reads

## Problem

Without a server, each phone saw only its own pending writes: a colleague's patient was "not found", and a team's stock counts drifted apart.
Showing a peer's writes is easy. The hard part is that custody delivers a write without its author's knowledge. A phone that has been at the site
may then meet the author, who still calls the write pending, while its own saved state includes it. An increment would count twice, and an old `put` would hide later edits.

## Whether a saved state includes a peer's write

| Option | Why not |
|---|---|
| Drop all peers' writes at each session with a server | The author sends them again at the next meeting |
| Write ids in frames and snapshots | A coalesced change has many, and a snapshot would need the last write of every producer that the site ever had |
| Only the record's version against the author's last position | Two phones lose a dead server a few positions apart, so a busy counter would be undecidable for the whole outage |
| The server announces its last relayed write | One shuttling phone makes all later writes of its team undecidable, and a successor would have to know it |
| **Three proofs, and no guess without one** | Chosen |

A write is applied if the record's version is at most a position that provably lacks the write:

1. The author's own saved state lacks it (rule W4).
2. It was accepted after the reader learned of its newest position. The reader sends the age of that position, so the two clocks need not agree.
3. The reader names the peers' producers in its reads and follows, and each answer and frame states their last writes. That takes no further packet.

The third also shows when a saved state replaces the write. Without a proof the write is counted in `uncertain_count`. That needs a record that
changed at the site after the author left, and a write from before the reader's last visit that the reader had not seen by then.

The second proof first trusted that neither wall clock jumps between the two events, and a jump made a delivered increment count twice.

| Option | Verdict |
|---|---|
| Drop the proof | Every write that a team makes while one member visits the site would be uncertain |
| The process's monotonic clock | It stops during suspension, so it understates the age of a write, and phones restart apps often |
| The boot clock in each envelope | A new format of the outbox |
| **Wall times count within one span, in which the boot and the offset from the boot clock are unchanged** | Chosen. It stores one row for each boot or jump. Older writes need another proof |

The simulator's model now sets clocks and boots hosts whose wall clock starts again.

With the mutation `TrustPendingPeerWrite`, which skips the proofs, 50 of 300 seeds of the simulator's model count a write twice. Without it none does.

## Other choices

| Question | Chosen | Rejected |
|---|---|---|
| Who sends a write | Its author, so the connection proves the name | Forwarding needs a signature over each selection of changes. At the reference site's 66 changes of cards a second, flooding them to 26 subscribers each would take about half of the cell, by calculation |
| What an index subscription gets | The whole collection | A patch does not say which ward its record is in |
| Order | By time, within each device's order, with a creation first | Own writes last: a peer's increment would vanish under the reader's own creation |
| Marks | One summary for each peer | One item for each write: a team's counter has thousands |
| Erased records | The digests of the last 1,024 erased keys | Hiding every write that knows of fewer markers would hide a team's registrations after any erasure at the site |

## Results

`experiments/provisional-reads/team.py`, one run of a release build on a shared machine. The devices use loopback, so only their own pace limits the link.

| Case | Result | Target |
|---|---|---|
| 8 phones register 200 people each in 2.7 s, with 2 kB of random text | All see all 1,600 after 6.9 s more | 10 s |
| 30 tablets, the server dead: one edit is seen by all | 2.3 s for the first, while they connect, and then 0.9 s | 5 s |
| A list and a search of 20 records among those 1,600 | 17 and 8 ms | |

Both delays are the pace: all neighbors together send 2 MB and 1,000 batches a second.

## A wrong guess

The time of the newest position was first stored only when a session ended. A phone that was killed at the site then knew only the time of its restart, and
all earlier increments of its team were uncertain. A bound that runs 10 s ahead is now stored with the subscriptions' updates, without an fsync.

## What remains

- A write reaches only the devices that meet its author. Above 32 devices in reach, those are 3 to 8.
- An edit of a colleague's unsaved record is a listed conflict if it reaches the server before that record.
- The lab neither issues nor times provisional reads, and the simulator's model has only increments and no faults of the store.
- Totals and attachments have no provisional form.

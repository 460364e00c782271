# Keeping both branches of a forced recovery

## Problem

In 0.1.0, excluded voters that came back together sealed 20 writes, and 0 survived the rejoin. Their register value was
overwritten by the new generation's, and it was the only thing that named their manifest. One phone that had seen an
abandoned order kept a server with 7 of 7 voters electing for ever. The simulator passed both cases, because its schedule
had been narrowed for the first and its checker excused the second.

## An abandoned order

| Option | Verdict |
|---|---|
| The server ignores the phone's epoch | The phone is stranded with its outbox, and three such voters still stop the site. |
| The phone forgets an order that led to no value | Breaks promise 2. |
| The old quorum claims the next generation | Headquarters may sign the same one, and two logs would share a generation. |
| **The low byte of a generation names its branch; the old quorum adds 256** | Chosen. It needs no coordination and no format change. It limits a site to 255 orders. |

The candidate first probes all devices again and waits 5 s. Without that, two live branches that share one device could
outbid each other without ever seeing each other's values. This was found by reasoning.

## Replaying a branch

| Question | Options | Choice |
|---|---|---|
| Where a branch is remembered | On the server's disk; a second record on each device; in the register | The register, so that it survives a rebuild during the salvage. |
| How its stripes are read | Decode all blocks once per window of positions; a second record store | The store. Blocks are sorted by key, and it already pages by position in bounded memory. |
| How "newer" is decided | A new precondition "version at most X", with X tracked from receipts; the record's history | The history. Receipts cannot show whether an applied increment had a rival, and that state is lost in a crash. The history needs no change to batches. |
| Edits of a changed record | Always a conflict; apply if they commute | Apply. Otherwise every increment of a busy ledger would need a review. |

The price: a `put` or `patch` waits for the previous salvaged write of its record, one round each. One run of a
development build on a loaded machine salvaged 34,025 writes in 25 s.
A record that the other branch has changed is compared by top-level members only.

## Checks

| Mutation | Seed that caught it | Check |
|---|---|---|
| *Unknown* counts as a holder | 140 | S6 |
| No batch is salvaged | 43 | Progress |
| Another branch's value is ignored | 227 | Progress |
| Salvage replaces a newer value | 43 | F5 |
| No stripe quarantine | 12 | F3 |
| No merge margin | 11 | T5 |
| An epoch is promised twice | 9 | S3 |

The new merge check found a real race in 2 of 8,000 seeds: a merge compared its result with the committed inputs while a
repair was widening them, and the margin fell from 7 to 4. The result is now staged while a repair is unfinished.

Two checks were made aware of forks, for writes that a concurrent branch has logged only. Their author may have released
them (W3), and may not read them between the rejoin and their salvage.

## Reads before the salvage

The counter check first dropped its lower bound to 0 for the rest of a seed with a fork. It now excludes only the forked
writes that were not logged at the read's start, and the increments that precede a forked creation. That form failed 7 of
about 2,000 flood seeds, each on a local answer. All 7 pass when a local answer is judged at its own position: the copy
was cached before the salvage.

| Option | Verdict |
|---|---|
| Refuse all reads until the salvage ends | Lost holders would stop the site's reads for ever. |
| **Refuse the reads of a rejoined device while its branch's salvage progresses (F6)** | Chosen. It needs no format change, but only narrows the window; `docs/guarantees.md` lists the rest. Its gain by itself was not measured. |
| The device stores its last released write, and rejects an answer that lacks it | Would close the window. Not built: it needs a rule for writes that never return. |

With F6, 6 of 1,000 flood seeds still had a read that missed a forked write (`ReadMissesForkedWrite`).

## Reads before the salvage, second design

F6 on the server left three windows: the server did not know the branch yet, the salvage stalled, or the connection changed. Only the
device knows what it has released, so it now decides.

| Option | Verdict |
|---|---|
| Compare the answer's last included write of each producer | No further message, but a later write of the same producer hides the gap |
| Keep released writes, and offer them again | Unbounded space, and it would keep erased values |
| Refuse every read while a write is missing | A phone that returns after a fire could read nothing |
| **Keep hashes of the keys beside each receipt, ask for the receipts, and refuse only the affected reads** | Chosen. It works with servers of 0.2.0 |

A receipt at its old position proves a shared prefix, so a device usually asks once, for 64 ids, and not for 10,000.
No node can tell a branch that will return from one that burnt. The wait therefore ends after an hour with a server, the time for
which the salvage itself waits for a missing stripe.

## Writes of a lost stripe

A surviving patch counted as a newer value, so it turned the `put` of its own record into a conflict, with its whole batch.

| Option | Verdict |
|---|---|
| Ignore edits that had no effect | Restores the record without its patch, and misses a lost `put` over an older one |
| Log the later edits again as writes | Not atomic, and a ledger has any number of them |
| Fold them into the value of the `put` | Alters the history. Used only where the write would exceed its limits |
| **Append one `put` with the result to the same write** | Chosen. 5,000 random histories with a lost range end in the state of the original |

Outboxes used to wait a fixed 20 s for the sealed writes of their branch, so in a longer salvage their edits overtook the creation of
their records. They now wait for as long as the salvage progresses. This was found by reading, and its gain was not measured.

## A trim that overtakes its value

In flood seed 14704967, the only member that survived a fire had deleted its batches under a seal whose value it never got. It held the
new stripes, but nothing that named them.

| Option | Verdict |
|---|---|
| Require no salvage of such batches | Tried first. It excuses the loss of data that still exists |
| Search the devices for a root | Not built |
| **Send the value to each holder of the tail, and the trim once it is accepted** | Chosen. It adds one message for each seal and member that is neither voter nor witness |

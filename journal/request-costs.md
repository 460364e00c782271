# Costs that follow the request

## Problem

A device's page read every pending write of its collection, and decoded a large batch again for each record once the batches
exceeded a memo of 64 MiB. Several jobs read the whole cache in one transaction, which also delays the device's votes. On the
server, a list read every record that its collection had ever had. The target is 100 ms for one hold of the storage thread.

## The device

`experiments/device-costs/measure.py`, release builds, three runs of each, in milliseconds. The device has a subscription of
100,000 records, and a batch has 10,000 changes. The machine was shared, with a load of about 140 on 32 cores, so the versions did not
alternate under equal load, and the totals are rough. A hold is CPU time of the thread, without fsyncs. One further run of the new
build failed at its start on a port that another process had.

| Request | Hold, 0.4.0 | Hold, now | Total, 0.4.0 | Total, now |
|---|--:|--:|--:|--:|
| First load | 12 to 15 | 13 to 15 | 5,359 to 6,169 | 5,078 to 6,291 |
| Adding an empty subscription | 603 to 737 | 0 to 1 | 619 to 923 | 8 to 64 |
| Removing it | 650 to 727 | 0 | 733 to 790 | 3 to 8 |
| An erasure | 627 to 911 | 38 to 53 | 2,879 to 4,675 | 1,869 to 3,125 |
| Saving and releasing a batch | 162 to 194 | 36 to 47 | 226 to 422 | 312 to 389 |
| A server's page, limit 10,000 | 299 to 440 | 52 to 58 | 604 to 845 | 134 to 210 |
| First search after a start | 2,838 to 2,978 | 43 to 45 | 2,944 to 3,098 | 3,769 to 4,430 |
| A local page, limit 10,000 | 190 to 200 | 36 to 40 | 416 to 426 | 80 to 88 |
| Accepting a batch | 43 to 47 | 47 to 51 | 85 to 120 | 101 to 108 |
| A page beside 100,000 pending changes | 748 to 969 | 6 to 8 | 819 to 1,079 | 12 to 14 |
| The first search beside them | 697 to 904 | 31 to 43 | 757 to 989 | 170 to 186 |
| The second | 710 to 876 | 1 to 2 | 774 to 955 | 3 to 5 |
| 300 records under 10 batches | 547 to 645 | 58 to 73 | 599 to 686 | 73 to 91 |
| The pending writes | 23 to 28 | 3 to 5 | 505 to 696 | 40 to 63 |
| Removing the subscription | 15,284 to 19,144 | 90 to 137 | 15,727 to 20,003 | 87 to 99 |

Each change affects its own rows:

| Change | Rows | Cost |
|---|---|---|
| The outbox indexes its ids in order, and the terms of its puts and patches. A page merges those rows with the cache's | Pages and searches beside pending changes | About 50 bytes and the id for each change, instead of 16 |
| A batch stays encoded and sorted in memory, and 4 MiB of them outlast the transaction | 300 records under 10 batches | |
| One sliced scan builds the row index and frees the records of ended subscriptions | First search, removals | The first search takes a third longer in all, and a subscriber scans at each start |
| The cache knows which slots have bits in stored rows | Adding a subscription | |
| A marker hashes the keys in the row index, and reads only the rows that it names | An erasure | |
| A large batch enters the cache in slices, and answers that lack it are repeated meanwhile | Releasing a batch | |
| A page of records has at most 2,000 items | Limit 10,000; these totals are for a fifth of the records | More pages |

- **Rejected:** joining several short pages into one long one. A confirmed page would no longer be one state, and a record that
  moves within an index could be in neither part.
- **Wrong guess:** all polls first waited for the scan after a start. A device that only runs briefly then never finished its first
  load, which an existing test showed. Only a subscription that has not started waits now.

## The server

| Option | Why not |
|---|---|
| Mark the deleted keys in each block | A deletion in a newer segment hides a `put` in an older one until they merge. It would not help indexes or conflicts |
| A tree of the live keys | Memory and rebuild time for every record, on sites that delete none |
| Remember the empty ranges that a query has passed | Chosen. One mechanism for lists, index rows and resolved conflicts |

A list of 5 records behind 100,000 deleted ones took 460 ms of the server's CPU time. The first after a start still takes 340 to 400 ms,
and each later one 0.5 to 2 ms, as behind 10,000. Two of about twenty runs measured 5.4 ms. Both
fell into the merges that start 30 s into an epoch, whose 0.5 to 0.9 cores count toward the same process.

## Traffic of a quiet site

A write with its seal took 17 kB on 7 voters, but two of three samples of 5 s had 105 kB. The server probed each ensemble member with 12 kB every 10 s, even without any request. The
one sample without probes sometimes had a merge of 21 kB, which [grew with the site's data](merge-policy.md#tiny-seals). Below 2 requests a second, a fast member is now probed every 5 minutes.

## Accepting a large write

A write needs the read version of each record, its attachments if it deletes it, and its value if a schema checks an edit. That can be one pack for each change. These lookups now run in slices before the write
enters the outbox, and the values are parsed and hashed on the caller's thread. They start again after an erasure, a forced recovery or a new schema. A record that the device has written meanwhile is looked up again.

`experiments/device-costs/reports.py` with 200,000 subscribed records, both builds at once, one run each on an overloaded machine. The longest hold, in ms of CPU time:

| Write | Before | Now |
|---|--:|--:|
| 10,000 patches | 116 | 20 |
| 10,000 puts over them | 262 | 36 |
| The same under a schema | 269 | 44 |
| 1,000 patches under a schema | 72 | 11 |

The total time of the puts rose from 1.0 and 1.6 s to 3.9 and 4.6 s there, because each slice waits for a core twice. A cache of the decoded records was not built: it would hold up to 10,000 values, and leave the schema's check in one piece.

## What remains

- These finish the scan in one transaction if they need it: a page of a first load in the first second after a start. So do a forced recovery's clearing of the cache,
  a change of the device's role, a salvaged marker that names versions, and a subscription that takes the slot of one whose records are not yet released.
- An index page evaluates every record with a pending increment of its field. Within an index subscription, it also evaluates each that
  a pending patch moves into that subscription.
- The first page over many batches decodes each once, at about 6 ms for 10,000 changes. Outbox rows for single changes would end that.
- [compressed-cache.md](compressed-cache.md) has since made the first search after a start, and the removal of a subscription, quick.

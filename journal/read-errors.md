# Unreadable is not corrupt

## Problem

0.2.0 read a sector that failed with EIO as zeros, so that one bad sector could not close a store. Three seconds of EIO then
destroyed 20 of 20 pending writes: an upload logged them as `lost`, and a start recycled their files.

## The device

| Option | Verdict |
|---|---|
| Every read error fails the store | Loses nothing, but one bad sector closes the store for good, although the other log is intact |
| Retry for some seconds, then read zeros | A longer outage still destroys the outbox |
| Zeros at once, if the other log is intact | Keeps the outbox, but one failed read of the main log costs the vote and the fragments |
| **Zeros after 8 s of failures of that sector, if the other log is readable and intact** | Chosen |

Only the chosen option was built. Opening is now a scan that changes no file, a verdict, and then the repair; `open_without_repair`
is the scan alone. The verdict reads each failed sector once more, because an outage that ends during the scan would otherwise
look like bad sectors in one log. A file with a bad sector is compacted and deleted, or each start would wait 8 s again.
The price: bad sectors that hide both copies of a row keep the store closed. [Different rows](bugs/bad-sectors-in-both-logs.md) no longer do.

## The audit

| Read | Result of EIO in 0.2.0 | Now |
|---|---|---|
| Tail fragments | The member said *unknown*, on which an order can give up a batch | The store fails and reopens |
| One copy of the store key | The device did not start | The other copy is used; no key is generated |
| The credential's `stat` | A new key replaced it | An error |
| The SQLite store of 0.1.0 | SQLite reports EIO as `SQLITE_CORRUPT`, so the readable rows were kept and the file was deleted | Corruption counts only if the files are readable, and a second attempt agrees |
| The server's batch log | The same | The files are set aside, and read again at each load. After a forced recovery they are never deleted |
| A stripe file in a restore | Pulled from the devices. Without them the restore was blocked until a restart | Read again every 15 s while blocked |
| The record store, the genesis file | Recomputed, ignored | Unchanged: nothing irreplaceable is deleted |

## Intact rows of the last commit

Seed 70151681 damaged the sync marker and one row of the last commit, which then passed for a torn append. Without a marker, the
intact irreplaceable rows of an incomplete commit now stay. A refused commit is therefore erased whole, not only its commit record.

A power loss may also leave an intact marker behind. If each row of the last commit is then intact in one of the logs, the commit is
completed from both. If both copies of a row are damaged, the same bytes can be a real torn append. Keeping its rows would let a
write survive without its idempotency key, so one power loss could duplicate a write. Syncing the marker, or the main log before the
mirror, would tell the two apart, but puts two fsyncs in series. The main log therefore goes first only in a commit of several
writes, which share that cost; it was not measured. Syncing the marker was tried too, and adds a third fsync. After a power loss,
damage to one record in both logs still discards a commit that has one write, or whose commit record in the mirror is damaged.

## The migration of a full outbox

A row gets its second copy only while the database and the log together fit into the cap. The others keep one copy, as in 0.1.0,
until a start finds room.

# A server's disk as a copy, and backups

With every device lost and the server intact, 0.1.0 exported nothing, and a forced recovery served 0 of 103 records and
deleted the stripes. The disk had every stripe and batch, but only the devices had the register value that names them.

## Which values a disk keeps

| Option | Result |
|---|---|
| The newest committed value | Rejected: an old disk commits a restore point before it has pulled the new stripes, and would give up a complete state for an incomplete one. |
| The newest complete value | Rejected: a spare with 99% of the stripes would have no value after a restart. |
| Both, and a state from before a forced recovery until the new history contains it | Chosen. |

The thread of the batch log writes the values, so they are ordered with the batches and precede their trim. Deletion of
stripes first asks that thread for the stored values. The first simulated disk lacked that wait, and the new check that a
complete value has its stripes failed on 3 seeds of the quick set. A failed write of a value is only logged: stepping
down would stop a server with a full disk, although the devices hold the value.

## Backups without a key

Walking the manifest needs the site's key, so a first design had the server write and verify every backup. Listing the
stripe hashes in an unencrypted summary reveals nothing that the file names do not, and makes backup, pruning and
verification plain file operations. They then work on a stopped server and at headquarters. The unsealed batches go into
the value file, so one rename commits a backup.

A fixed interval of 10 s would rewrite a tail of several MB each time, an estimated 40 GB a day at peak load. The interval
therefore grows with the size of the last update.

## Detecting a lost end

An independent check got exit code 0 and 1 of 2 saved records from an offline export, both for a backup without its value
file and for a data directory with a damaged write-ahead log. What remained was a valid older copy.

| Option | Result |
|---|---|
| Validate SQLite's write-ahead log | Rejected: truncation at a commit, or deletion, leaves nothing invalid. |
| The last position in a table of the log | Rejected: it is lost together with the batches. |
| A separate file with an fsync per commit | Rejected: it doubles the fsyncs of the write path. |
| A separate file, overwritten without fsync | Chosen: one 96-byte write per commit, not timed. It may lag after a power loss. |

## Wrong guesses

- SQLite was expected to report a damaged write-ahead log. It discards the frames from the damage on, without an error.
- Trusting local batches by the epoch of the open extent, as an ordinary rebuild does, misses those that a restore point
  rewrote. Under an order, the hash chain is now followed forward too.
- The first version read batches only from a seed's value files. A test with an old data directory as the seed lost its
  one unsealed increment; the seed's batch log is now read as well.
- Lost holders count as absent for 72 hours, so repair would have copied the history to the new devices within its budget of
  1% of the link. They now count as lost from the order on.

# A mirrored log in place of SQLite

One flipped bit in SQLite lost up to 128 of 200 pending writes whose rows were intact, and an ensemble member wrote about five
pages for each fragment: 158 GB a day by the store's count. The floor is one packed append per fsync: 3.4 million commits of 2.5 kB
touch 1.6 pages each, or 22 GB. The kernel now counts 22 GB for most members.

## Options

Only the chosen design was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| An embedded store such as redb or fjall | None that we know keeps a second copy or reads past damage, and the simulator needs to replace the disk |
| A log for the outbox and tail, SQLite for the rest | Fragments would still vanish with a damaged page, and a release would span two stores |
| One log for each lifetime | Receipts are nearly always unsynced, so each local write would take three fsyncs |
| Page-aligned commits | 14 GB a day, but small fragments would take 40 times their size until compaction |
| Zero-filling each segment | 30 GB a day. Recycling the files avoids it, and keeps metadata out of the fsync |
| Syncing the marker | It would close the last case of undetected truncation, but add a page and an fsync to each commit |
| Verifying all values when opening | It would read the whole store at each start. Header, key and value have a checksum each instead |

A CRC replaced XXH3, because it locates one flipped bit in linear time. The lab's `corrupt` flips bits in every file, so
two copies alone would not suffice.

## Costs

- A local put of 1.8 kB takes 0.73 to 0.86 ms, against 0.60 to 0.72 ms. That misses "no slower". With a new thread for each second
  fsync it took 0.81 to 0.95 ms. The rest was not profiled; the second fsync is the likely cause.
- The second copy halves the outbox for photos. zstd wins that back for text. A full outbox of 0.1.0 with a cap of 32 MB became
  25 MB of text, but 38 MB of random base64, until it drained. We kept both copies and let the cap yield.

## A damaged store's identity

A new store id used to strand every fragment, because manifests list holders by a hash of that id. Keeping the id and abstaining
would need a proof that the device has caught up. Instead the device reports its original id, and the server gives the new member
the old holder id. A standby's prefetch does not use that yet.

## What failed

| First version | Found by | Change |
|---|---|---|
| A block that was repaired in place was not synced | Damage, power loss, then damage to the other copy | Maintenance syncs it |
| Two spare files | A disk on which no file can grow: compaction had no output | Three, and compaction may borrow one |
| A torn commit returned after the fsync of its erasure had failed | Failures at each operation | A scan ignores records older than the last commit record |
| The marker was not advanced when opening | The simulator: later damage to the last commit passed for a torn append, and the member said *absent* | Opening syncs it |
| A commit whose mirror write found the disk full stayed in the main log | `random.toml`, seed 1069: a refused write was saved | The commit record is erased before the refusal |
| The migration vacuumed all free pages at once | The write-ahead log exceeded a cap of 2 MB | A few pages at a time |
| A 40 MB attachment no longer fitted its outbox | The space tests | A write waits for the seal of saved writes |

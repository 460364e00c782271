# The device's store

This was the SQLite store of 0.1.0; [device-log.md](device-log.md) describes its replacement.

A phone must make promises, fragments and writes durable with one fsync, within a cap, on flash that may be damaged.

## Decisions

- **The store issues its own fsync.** SQLite cannot change `synchronous` inside a transaction, but only at its end is it
  known whether a transaction changed more than the cache. Reads therefore cost no fsync. Not compared with
  `synchronous = FULL` by measurement.
- **A storage thread** takes all queued work into one transaction. On the network's thread, a stalled disk would also
  stop the status.
- **A commit marker.** SQLite takes a truncated log for a torn append, which rule S5 forbids. A second, unsynced file
  repeats the commit number. Syncing it would double the fsyncs of every write.
- **Offers wait for the local fsync.** Sending at the same time would save one fsync of latency, but a write that the
  device lost could then be logged after its successors. Not built.

## What failed

| First version | Found by | Change |
|---|---|---|
| Salvage read rows through the table and its index | Destroying each page in turn: the outbox's root page lost 200 of 200 rows | Every leaf page is read by itself; no page now loses more than 7 rows |
| Reserves counted the bytes of values | Rows of 2.1 kB take a 4 kB page; the tail got 82 kB of its 640 kB | Rows count their share of pages |
| A full disk at the start was fatal | A random lab run that filled the disk and then corrupted the store | The device stays up and retries |
| glibc's default thresholds | 96 MB PSS after 16 MiB writes, 19 MB after small operations | Fixed thresholds: 12 MB and 5 MB. Large buffers are now mapped anew each time; that cost was not isolated |

## Left open

A put logs about five pages. Storing the outbox's bounds less often would save one, but a damaged last entry would then
vanish unreported.

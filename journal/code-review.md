# Failed fsyncs, and assumptions about libraries

## Reopening after a failed fsync

After a failed fsync, Linux keeps the written pages readable but marks them clean. The SQLite device store of 0.1.0 reopened and
checkpointed its log to make such a commit durable. But `wal_checkpoint(RESTART)` leaves the log valid until the next commit. After a
power loss in between, SQLite replayed the log's durable prefix over the newer database: a test read epoch 2, then epoch 1.

| Option | Result |
|---|---|
| `wal_checkpoint(TRUNCATE)` | Not built: it releases the log's space, which a full disk needs. |
| Rewrite the log in place | Up to 4 MiB of flash per open. Used only if the disk had no space for a checkpoint. |
| Commit one page after the checkpoint | Chosen: SQLite syncs a new log header, at the cost of one fsync per open. |

A [mirrored log](device-log.md) has since replaced that store.

## What the code relies on

| Library | Decision |
|---|---|
| SQLite 3.55.0 | The batch log sets `fullfsync`, which macOS needs. It has not run on macOS. |
| rustls 0.23.49 | Client certificates are mandatory, and there are no tickets and no early data. rustls panics if the system clock is before 1970, which Linux does not allow. |
| quinn 0.11.12 | The send budget relies on `stopped`, which completes on acknowledgement. |
| reed-solomon-simd 3.1.0 | A low-rate recovery shard does not depend on the recovery count, and the decoder reads only the locator values that `ShortCodeEngine` computes. Both are internal details, so a golden vector and a random test guard them. |
| ring | For stored data, ChaCha20 nonces are a keyed hash of the plaintext, and AES-GCM nonces are random under one key per file. Neither has a counter that a rollback could repeat. |
| mdns-sd 0.23.2 | Automatic addresses respect disabled interfaces and are refreshed every 5 s, so discovery uses them. |

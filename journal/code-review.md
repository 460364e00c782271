# Code review

A model that had not written the code checked its assumptions about libraries, its style, and the tests of
[field faults](../docs/testing.md#faults-reported-in-similar-systems). It read the device store and runtime, the server's runtime and file handling,
the transport, encryption and erasure coding. It did not read the columnar codec, the lab, the simulator, the commands
or most of the protocol's state machines; only the mechanical checks under "Style" cover those.

## A fault that lost data

After a failed fsync, Linux keeps the written pages readable but marks them clean. The device store reopened and
checkpointed its log to make such a commit durable. But `wal_checkpoint(RESTART)` leaves the log valid until the next
commit, and loading a device need not write. After a power loss in between, SQLite replayed the log's durable prefix over
the newer database. That undid a promise or write that the reopened store had reported, and the commit marker did not
notice. `a_row_that_is_readable_after_a_failed_fsync_survives_a_power_loss` read epoch 2, then epoch 1.

| Option | Result |
|---|---|
| `wal_checkpoint(TRUNCATE)` | Not built: it gives up the log's space, which a full disk needs. |
| Rewrite the log in place | Up to 4 MiB of flash per open. Used only if the disk has no room for a checkpoint; no test cuts the power on that path. |
| Commit one page after the checkpoint | Chosen: SQLite syncs a new log header, at the cost of one fsync per open. |

`a_truncated_log_makes_a_new_member_but_a_torn_append_does_not` truncated a log that an open had already checkpointed,
which is now harmless. It now commits again first. It passes with and without the fix.

## Assumptions checked

| Library | Finding |
|---|---|
| SQLite 3.55.0 | A checkpoint syncs the log and then the database, a log restart syncs the header, and `NOOP` exists. The batch log lacked `fullfsync`, which macOS needs; added, but not run on macOS. |
| rustls 0.23.49 | Client certificates are mandatory. The handshake signature is checked against the leaf of the verified chain. There are no tickets and no early data: quinn enables 0-RTT only in configurations that it builds itself. |
| quinn 0.11.12 | `stopped` completes on acknowledgement, as hedging and the send budget assume. |
| reed-solomon-simd 3.1.0 | A low-rate recovery shard does not depend on the recovery count. The decoder reads only the locator values that `ShortCodeEngine` computes. Both are internal details, which a golden vector and a random test guard. |
| ring | ChaCha20 nonces are a keyed hash of the plaintext. AES-GCM nonces are random, under one key per file. Neither has a counter that a rollback could repeat. |
| mdns-sd 0.23.2 | Automatic addresses respect disabled interfaces, and are refreshed every 5 s. A slow reader cannot block the daemon. |

## Style

- No dependency is unused, no public item is unreferenced apart from the bindings, and no Rust file exceeds 400 lines.
- Each unbounded channel of the server and transport has a bound at its producer.
- Four copies of "remove if present" now share one function. The other repeated runs are short delegations and declarations.
- Names such as `stranger`, `impostor`, `loyal`, `victims` and `rotten` were replaced.
- Two field faults had no row. Three halves of rows had no test, and passed when written: a clone in a quorum, a cut
  link during a first sync, and the warning about a stripe with k - 1 fragments.

## Left

- `LossTolerantCubic` caps the window that it reports, but the inner Cubic keeps growing in slow start. After a long
  upload, the first congestion events change nothing. A fix changes throughput, so it needs a measurement.
- `Format` reports an older version as corrupt, and the device discards corrupt rows. Raising a stored format's version
  needs a decoder for the old one first. No test opens a whole store of an earlier build.
- rustls reads the system clock, and panics if it is before 1970.
- The admin socket returns errors as text, which its callers only print.
- Many methods have a one-word name, such as `advance`, `submit` and `handle`.
- Field faults: heavy first syncs are tested with 7 devices and without a bound on memory, and no test deletes data while
  the server's disk is full.

# Compressed subscriptions on the device

## Problem

Each subscribed record had a row of its own. 37,000 cards of 2 kB took 82 MB, and 100,000 did not fit under a cap of 256 MB. Row
keys are hashes, so the first search after a start read every row twice, for 3 to 4 s. The targets were 675 bytes a card and 100 ms.

## Options

16,384 cards of the `field` profile with seed 7, in id order. Times are CPU time of one thread on a shared machine, and vary by a third.

| Unit | Bytes a card | Encoding, µs a card | Reading one card, ms |
|---|--:|--:|--:|
| One card, zstd 3 | 1,174 | 19 | 0.007 |
| 16 cards, zstd 3 | 633 | 9 | 0.04 |
| **64 cards, zstd 3** | 538 | 10 | 0.12 |
| 64 cards, zstd 6 and 9 | 513 and 503 | 29 and 41 | 0.12 |
| 256 cards, zstd 3 | 469 | 10 | 0.4 |
| 128 cards, block codec | 267 | 136 to 615 | 6 |
| 2,048 cards, block codec, as they arrive | 181 | 115 to 208 | about 100 |

- **Keeping the server's blocks** was the first plan. A page of 20 search results would take seconds, and even with blocks of 128 cards 120 ms.
  The device would also have to encode again after updates and erasures. So the link and the store have different formats.
- **A zstd dictionary for each device** would keep one row for each record. Not built: the dictionary would have text of erased records, each
  row costs about 100 bytes of key, checksums and encryption, and a search would still need a stored index.
- **Packs that partition the ids,** like the leaves of a B-tree. Not built: an index subscription arrives in the order of its terms, and
  updates are scattered, so nearly every change would rewrite a pack of 35 kB.

## Decision

A pack is any set of up to 64 records. A changed record gets a row of its own, and one bit marks its packed copy as outdated. 128 such rows, or two
packs that are a third outdated, become a new pack. All of this lies below `load_entry` and `store_entry`, so rules W4 and W5 are unchanged. The
simulator's model of answers runs with packs of one to three records.

The headers hold the ids and the terms of every defined index. They are read at the start, and a page merges them in batches of 256 rows.

- **The bits have a table that never refuses a row.** In the table of the records, a deletion could have failed for lack of space.
- **Without space for a row of its own,** a changed record rewrites its pack in place. Otherwise a full disk would have stopped a subscription that it used to keep.
- **An outdated copy stays in its pack.** A marker therefore also rewrites each pack with a copy of its records, before it counts as applied.
- **A page of a large subscriber has at most 400 records,** because each may be in another pack.
- **Ending or stopping a subscription** reads only the unpacked rows under its prefix, and releases the packs in slices. A record that the app has never read
  evicts nothing. Before, a subscription that overflowed was released in one transaction.

Two tests of a full store had records of 100 equal letters, which now fitted. Their text is random.

## Results

Release builds on a quiet machine with 32 cores. The earlier figures are those of [request-costs.md](request-costs.md) and of a shared machine.

| | Before | Now | Method |
|---|--:|--:|---|
| 37,000 cards on the device | 82 MB | 21.1 to 21.5 MB | `scenarios/snapshots/first-load.toml`, three seeds |
| 98,412 cards under the default cap of 128 MB | Do not fit | 53.9 MB | `experiments/device-costs/cards.py` |
| Their first search after a restart | 1.8 s | 6 to 19 ms | The same, three restarts. The process takes 151 to 168 ms until it accepts the request, with the reading of the headers |
| The same for 100,000 small records beside 10,000 evictable ones | 3.8 to 4.4 s | 57 ms | `experiments/device-costs/measure.py`, one run |
| Hold of the storage thread when that subscription is removed | 90 to 137 ms | 38 ms | The same. The longest of its requests holds it for 57 ms |

Compression accounts for the first two rows, the stored terms for the searches, and the scan of only the unpacked rows for the last.

## What remains

- The first page after a start still waits for the scan of the evictable rows, which have no stored order: about 10 ms for each thousand.
- An index that is defined after the load, or whose terms exceed 128 bytes a record, decodes every pack at its first query. Only the latter does so after each start.
- The headers take about 70 bytes of memory for each record with a UUID.

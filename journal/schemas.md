# JSON Schemas

## Problem

A device accepted any JSON object, so a missing name or a count typed as text showed only in a later report. The person who can correct it
is at the device, often offline. A write that was accepted must never be dropped.

## Decision

Only the accepting device checks a write, with `boon` and a loader that knows no URL. A schema is a record of `_schemas`.

| Option | Why not |
|---|---|
| The server checks too | A write that an offline device had accepted would become a conflict under a later schema. Each server would also need the same validator, for ever, to replay the log |
| Every device subscribes to the schemas | A subscriber gets a frame every few seconds, so 1,000 idle phones would no longer be silent |
| Each device lists them when it connects | 1,000 more reads in the first seconds after a rebuild, on every site, and no news while it stays connected |
| **The server names their last position** | One small message for each session, and none on a site without schemas or imports. After a rebuild, no device asks again |

- **Edits** are checked on the record as the device shows it, so a stock cannot be counted below its minimum. An edit may keep a violation that
  the record already has. Otherwise a new required member would block every correction of an old card.
- **Without the record,** refusing the edit would stop offline work, and accepting it unseen would miss most typing errors. The edit is applied to an
  empty object, and only the violations count that hold on any record: not those below `then` or `anyOf` of a merged object, nor the range of an increment.
- **A batch** is atomic, so only its result counts. A repeated idempotency key returns its write before the check.
- **Wrong guess:** that the library is exact on decimals. It divides doubles, so 19.99 failed `"multipleOf": 0.01`. Such an error is now checked again
  with exact decimals, except below `if`, `not` and `contains`.

## Results

`experiments/device-costs/reports.py` with 20,000 records, through HTTP, one run on a loaded machine. It used the `dev` profile, which does not optimize the
validator, so these are upper bounds. A batch of 10,000 puts took 826 ms without the schema and 899 ms with it, or about 7 µs more a record.
One put took 7 ms with its fsync, and 1,000 patches of subscribed records 169 ms.

## What remains

- Two valid edits of different devices can combine into an invalid record. Nothing lists the invalid records.
- A recursive schema is refused. With a `oneOf` of four kinds, a valid record of 400 bytes and 12 levels held the storage thread for over 20 s, because the
  validator remembers no result. Bounding the work for each record would need a second walk of the schema.
- A `put` with over 128 levels, an unpaired surrogate or a number beyond a double is refused in a collection with a schema.

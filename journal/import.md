# Import and export

## Resuming without duplicates

| Option | Result |
|---|---|
| A progress file beside the input | Rejected: it can disagree with the log after a crash, and is lost with the server. |
| Skip rows whose record has the same value | Not enough: a resumed import would revert what devices edited meanwhile, and repeat the increments of a history. |
| Write ids from a hash of the rows | Not enough: importing a file again to undo a delete would do nothing. |
| Both, and write a known row again only if its record is missing | Chosen. |

## Chunks

Rows go straight into sealed segments, so they cross the link once, compressed, instead of through the tail first. Live
writes must wait meanwhile, because positions are assigned before the commit. One segment for a whole file would hold them
for over ten minutes, so a chunk is 192 MB, just enough for a dictionary.

Parsing, building and placing a chunk do not overlap, and the link is busy for about a third of an import. Overlapping
them would leave no gap for live writes, and was not needed for 3 million records in 15 minutes.

The first version committed each file separately. A commit took 1.7 s even for one row on the lossy reference link, and
16 FHIR files took 40 s. Small files now share a commit, which takes 11 s. Repeating an import of 3 million rows took 477 s on a loaded
machine, with lookups in file order; sorted by key, it takes 243 s on a quieter one.

## CSV types

| Option | Result |
|---|---|
| Every cell is text | Lossless, but an imported stock count could not be incremented or queried by range. |
| Infer each cell | A column of postal codes would mix `"01234"` and `12345`. |
| Infer each column, and stop where two readings fit | Chosen. It costs one more pass over the file. |

For exports, type suffixes in the header (`phone:text`) would break scripts that read columns by name, and quoting would
change long ids. A last column lists the few ambiguous strings instead.

About 190 respelled variants of three sample files found three misreads, now fixed: a final row of totals became a record,
spaces after separators stayed in the text, and `(3.50)` turned a column into text. Dates saved as serial numbers still
arrive as numbers, and numbers with units as text; the list of converted columns shows both.

## Later editions of a file

Recognizing a chunk by its hash failed as soon as a file gained a row: edits were reverted, deleted records returned and
the last chunk of a history was repeated.

| Option | Result |
|---|---|
| A producer id for each row | Rejected: the server keeps the last sequence of every producer in memory. |
| The exported position as the sequence | Rejected: importing a later part first would hide the earlier one, and a history could not return to its own site. |
| Ask for the history of each record that differs from its row | Chosen. It shows who wrote last, and which writes exist, by device, time, operation and value. |

Generated ids hashed the converted JSON, so one `n/a` changed a column's type and every id. They now hash each cell on its
own, and the file's name. The price is that a renamed file is a new file. The header was the first wide row; it is now
classified by the columns that later rows fill and by their types, and an undecidable case is refused. A full-width title
without labels or numbers above a table of only text is still taken as the header.

## One rule

The table of 0.2.0 decided row by row, by who had written last. Merging two sites therefore skipped a `put` but applied its
increments, and attached files to records whose rows it had skipped. Now an import changes no existing record, and the chunk
hashes above are gone: the site's own state shows what an interrupted run committed.

| Option | Result |
|---|---|
| Decide within each chunk | Not built: an export has attachments before their records, and a history may diverge after a matching start. |
| Put a hash of the preceding history into each exported line | Not built: it would let a later part be imported alone, but 0.2.0 could not read such exports, and its own lack the hash. |
| Compare during the existing checking pass, and check versions again at each commit | Chosen. No file is parsed once more, and a dry run is the same code without the commit. |

Two equal writes of one millisecond differ only in their exported positions, which the log does not keep. Within one command they
are told apart; a later part alone is listed and skipped.

For a renamed file, a majority of rows that exist anywhere in the collection would have collapsed monthly files with few distinct rows.
Ids now start with a prefix for their file, so a file is compared with each earlier one. A title above text cannot be told from
a header in general; without a common column name, a repeated cell or identifiers as evidence, the import asks.

156 variants of three files found two more misreads, now fixed: digits of other scripts made a column text, and decomposed accents
or no-break spaces changed generated ids. Dates saved as serial numbers still arrive as numbers.

Seconds for three alternating runs, on one machine of 8 cores with 7 devices. The new binary was an incremental release build.

| Input | 0.2.0 | One rule |
|---|---|---|
| 1,000 CSV rows | 0.10, 0.10, 0.09 | 0.10, 0.10, 0.12 |
| 100,000 rows | 4.0, 4.2, 4.0 | 5.2, 3.8, 4.6 |
| 1,000,000 rows | 36.4, 31.5, 30.3 | 35.2, 33.4, 34.5 |
| The same again | 17.6, 15.3, 16.9 | 17.2, 15.6, 19.2 |
| 1,000,000 rows with `--generate-ids` | 67.7, 55.8, 58.9 | 64.1, 60.1, 70.3 |
| The same again, which now has a pass to find its ids | 41.5, 38.2, 44.4 | 53.3, 57.5, 68.9 |
| A history of 200 MB | 18.0, 16.1, 15.3 | 14.7, 13.5, 21.1 |
| The same again | 6.6, 5.1, 6.8 | 4.6, 5.4, 6.8 |
| `--format trace`, 2 GB, which bypasses the rule | 36.9, 39.9, 54.1 | 41.9, 43.2, 56.3 |
| The same with a full release build, four runs | 42.2, 47.9, 54.3, 53.5 | 46.7, 53.8, 57.4, 56.1 |

The cause of the slower trace is not established. That binary also had the space ledger's limit on blocks.

## Large traces

100 GB needed 68 GB of disk, and 58 million small edits became four times slower in their second half. Each run of 128 MB was evaluated when it was written, so each
edit searched all earlier runs for its record. The runs were in LZ4, with few versions of a record in a page, and an index kept them until the commit.

Runs now hold unevaluated writes in zstd pages. They are merged once for each segment, and evaluated record by record, so a state is read once. Each form is deleted as the next is written.

`measure_store load`, one run each on an overloaded machine, so only processor time and disk are comparable:

| Trace | Build | Staging, core-s | Building, core-s | Peak disk | Share of the input |
|---|---|--:|--:|--:|--:|
| `field`, 3 GB, three indexes | 0.4.0 | 72 | 140 | 1,567 MiB | 55% |
| | Now | 59 | 167 | 759 MiB | 27% |
| `field`, 8 GB, three indexes | Now | 128 | 473 | 2,015 MiB | 26% |
| `tiny`, 2 GB | 0.4.0 | 226 | 157 | 805 MiB | 42% |
| | Now | 116 | 209 | 713 MiB | 37% |
| `tiny`, 6 GB | Now | 287 | 627 | 2,142 MiB | 37% |

The cost for each GB no longer rises with the size: 75 and 75 core-s for `field`, 163 and 152 for `tiny`. Staging includes the generator. 60 GB were not measured, for lack of disk.

The peak is now the finished store. For `tiny` that exceeds a third, because decoded blocks have a pointer and a receipt for each entry. Writing compact blocks, as a rebuild
does, would lower it, at the price of decoding them later.

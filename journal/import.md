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

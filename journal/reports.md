# Ward lists and stock reports

## Problem

"Ward 3, admitted, by date" fetched 5,088 cards to find 146. A count or sum fetched every record, which took 5 to 10 s for 100,000 to 200,000.
The targets were 200 ms offline, no hold of the storage thread over 100 ms, and a few hundred bytes online.

## Indexes on several fields

A row's term concatenates one term of each field, so the scans, cursors, packs and runs are those of any index.

- **No message changed.** An operand is a JSON array, and the binary definition joins its fields with `..`. Release 0.4 refuses both by itself. A new
  variant of the condition would have needed a check of the release before every query, subscription and frame.
- **Level 5** is needed because a server of 0.4 logs the definition as a conflict, and both releases must replay a tail alike.
- **Edits.** A `patch` no longer holds its record's whole term, so it is treated like an increment: the record's state gives the rows. A subscriber gets the record
  only if the edit names a field of its condition, with a value that can match.
- **A missing field is null.** Otherwise an admitted patient without a date would be missing from her ward's list and count.
- **Arrays multiply.** Three of 2,000 elements would have 8 billion rows. Dropping some would give wrong answers, and a write cannot be refused for an index.
  Such a record has one row behind all others, which every query reads.

## Totals

| Option | Why not |
|---|---|
| Sum the index's terms | They hold doubles and folded text, and only the index's fields |
| Maintain declared sums at each write | Each report would need its own definition, and every write the record's old state |
| Add up pages | A transfer between two records could count half |
| **One pass over one state** | Chosen, with one accumulator for the server and the device |

- **The server** reads the candidates in id order, on up to six threads of low priority, apart from the pool of pages. That costs 7.5 µs of CPU time a record,
  with no part above a tenth.
- **Pending writes online.** The query is repeated once they are saved. Naming their records instead would have made the request and the answer as large as the outbox.
- **The device** takes the matches from the terms in the packs' headers, and the values from *cells* that it extracts at the first use of a field.
  Only unpacked records and those with own writes are evaluated one by one.
- **A pass runs in slices,** and counts only if nothing has changed meanwhile. The fourth runs in one transaction, so that a stream of changes cannot starve it.

## Results

`experiments/device-costs/reports.py`, release builds, through HTTP, in ms. The machine had a load of about 150 on 32 cores, so the totals are high.
A hold is CPU time. The report has 40 groups and one sum over all records, and the script checks every answer.

| Request | 200,000 records of 230 bytes | 100,000 of 2 kB | Longest hold of both | 2 million of 230 bytes | Hold |
|---|--:|--:|--:|--:|--:|
| Ward list, online and offline | 8 and 38 | 14 and 65 | 31 | 263 and 865 | 157 |
| Report online | 1,528 to 3,432 | 592 to 865 | | 13,995, or a timeout at 30,000 | |
| The first offline report with these fields | 895 | 1,303 | 26 | 4,682 | 179 |
| The first after a start, three runs | 49 to 90 | 30 to 39 | 34 | 635 to 3,091 | 65 |
| The next | 53 to 64 | 34 to 36 | 33 | 705 to 901 | 107 |
| Report beside 1,000 and 11,000 pending patches | 135 and 450 | 263 and 738 | 59 | 606 and 1,349 | 64 |
| Ward list beside them | 31 and 170 | 41 and 238 | 143 | 494 and 1,131 | 197 |

| Change, on the small records | Before | After |
|---|--:|--:|
| Storing the cells in the headers, after the answer: first report after a start | 403 to 589 | 49 to 90 |
| Skipping the edited records that their first field excludes: hold of a list beside 1,000 patches | 67 | 17 |

## What remains

- The first report with a field decodes every pack, and misses the 200 ms. Naming the field in the index would let the first load extract it.
- The server reads every record of the range each time. Totals for each block would need to know which of its records later layers have replaced.
- A page evaluates, in one transaction, each pending edit of an indexed field that may lie in its first field's range.
- The first load of the 2 million records took about 12 minutes, because each of its pages searches all packs.

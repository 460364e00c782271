# Exporting a history

`export --history` paged through the change feed. A segment is in key order, so each entry cost the decoding of a page.

CPU time on 1.5 million small writes, two runs each on a busy 8-core virtual machine:

| Design | Server | Command | Rebuild, for comparison |
|---|--:|--:|--:|
| Change feed (0.1.0, release build) | 266 s, 265 s | 3.1 s, 3.0 s | 4.6 s |
| Scan each block once and sort (`dev` profile) | 7.5 s, 7.1 s | 5.3 s, 4.5 s | 6.2 s |

The second row also has the new record store and segment format; the change feed was not measured on them.

The sort merges runs of 64 MiB, which spill to the store's encrypted temporary files. Buckets by position would need no
merge, but a range of large values would make one bucket unbounded. A short range of a large segment, the tail and
attachment chunks still use the change feed, because a scan would read far more than it returns.

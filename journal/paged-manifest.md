# The paged manifest

Up to level 4 a segment has one page. A full merge puts every attachment into the oldest segment, so with 100,000 of them that page has
7.4 MiB. Every repair placed it again, and a rebuild pulled all of it before the first stripe of records. The state machine also read
every stripe in one step, every 30 s and after each commit, and admits no write meanwhile.

## Results

600 devices, 15 GB of records, photos of 64 to 96 kB. The command is in the README of `pallas-placement-sim`; the flat columns add
`--format-level 4 --slice-stripes 1000000`. Each figure is the median of five operations in one run. The machine was heavily shared, so
the times are rough. Bytes are fragments on the link, except in the first two rows.

| | Flat, 1,000 photos | Paged, 1,000 | Flat, 100,000 | Paged, 100,000 |
|---|--:|--:|--:|--:|
| Whole manifest | 150 KiB | 146 KiB | 7.4 MiB | 7.7 MiB |
| Pulled before the first stripe of records | 150 KiB | 55 KiB | 7.4 MiB | 77 KiB |
| Manifest bytes of a seal | 48 KiB | 48 KiB | 50 KiB | 50 KiB |
| Manifest bytes to unlist one fragment | 374 KiB | 188 KiB | 29.3 MiB | 303 KiB |
| Longest step of a scan | 9 ms | 13 ms | 1,305 ms | 18 ms |
| Longest step of a readiness check | 4 ms | 6 ms | 345 ms | 19 ms |
| Longest step of a seal | 0.2 ms | 0.3 ms | 32 ms | 23 ms |
| Longest step of that audit | 8 ms | 12 ms | 963 ms | 194 ms |

Paging alone gains the bytes, and slicing alone the steps. After two more simulated days of repairs, the paged manifest had 9.5 MiB.

The flat columns already have some small fixes. A longer run took 18 minutes with them, and was stopped after 33 without. The scrub searched all stripes
for the next one, the size of the history was summed from all stripes, and a merge compared each stripe of its result with each of its inputs.

## Which stripes share a page

| Option | Verdict |
|---|---|
| By ranges of the stripe's hash | A holder could find a page's fragments by itself. But each new photo changes a random page, so a seal of 20 chunks writes up to 20 pages |
| By position in the segment | Each merge shifts every page |
| **By arrival, and kept through merges** | A seal writes only its own page. Small groups are joined once they fill half a subpage |

The subpages are named by the segment's page, not by the root, which every seal writes. That page grows by one stripe record for each 128 to 256
attachments. Its first 256 stripes of records are inline, so the dictionaries need no further round trip.

No flag tracks which subpage is dirty. A publication compares the stripes of each changed segment with its listed pages, and keeps the equal ones.

## Digests, and no hash for each fragment

Verifying attachments in place needs a value to compare a holder's answer with. These sizes are calculated for 100,000 stripes of 96 fragments.

| Option | Size | Cost |
|---|--:|---|
| 8 bytes for each fragment, in the page | 77 MB | 15 s before a spare that defers attachments can serve |
| The same in a separate stripe for each page | 77 MB | A repair of a quarter of a page's photos sends 0.8 MB of fragments, and as much again for that stripe |
| **8 bytes for each holder and page** | 1.9 MB | Under 0.1% of the smallest attachments. After a mismatch, the holder does not count for that page |

A stripe has 96 fragments and needs 28 for a margin of 2f, so losing a holder rarely matters. On a small site it means pulling up to 256 photos first.

A digest is the XOR of the fragments' hashes. Joining two groups therefore needs no stripe, and a repair only those that it has changed.
The server encodes them again from its own files, which leaves the placer as it was, and also gives digests to the attachments of older levels.

## What still grows

- A seal copies the map of stripes, looks for unreachable ones, and stores all hashes in the value file: 3.2 MB at 100,000 stripes.
- The driver lists the stripe directory, but at most every 5 ms for each stripe, unless a commit has erased values or unlisted 64 MB.
- An audit collects the holder's expected fragments from all stripes, 4,096 in a step. With that, one more run gave these longest steps, for 1,000 and
  100,000 photos: 0.2 and 18 ms in a seal, 7 and 133 ms in an audit that unlists a fragment, 4 and 13 ms in a check, 8 and 19 ms in a scan, and under 1 ms for a status.
  The 133 ms were not profiled; the publication plans the pages of a whole segment in one step.
- A spare reads all subpages before it serves, beside the records: about 1.6 s of the link. Serving without them would need rule D2 and the record
  store to work with a partial manifest, and a verification in place needs their locations anyway.

## Wrong guesses

- The differences of holders and indexes were meant to halve a page. zstd had already found most of that, so they only pay for the digests.
- The first benchmark showed no cost for a repair of the flat manifest. It lost a fragment of the oldest segment, which had no photos yet.

# Index terms in the stripes

## Problem

At 300 Mbit/s the reference was ready after 17 to 19 s, but answered searches only after 27 to 29 s, and on two cores after 44 s. Its name index needs every version of the patients decoded, about 22 core-s.
No block can be decoded before the dictionary has arrived, and from then on the ingest takes most of the cores. So indexing during the pull, which the spare already did, cannot finish in time.

## Options

| Option | Stored size | Result |
|---|--:|---|
| Decode keys and values in one pass | | Not built. By count it saves under a third of the 22 core-s |
| Store the index's rows, with record ids | +4%, estimated | Not built |
| Store each term with its sections, as an outline does | | Not built. Local blocks would need the outline's way of querying too |
| Store each term with the ordinals of its records in the block | +1.0% | Chosen. The ingest decodes the ids anyway, and writes ordinary rows |

Only segments from 384 MiB carry terms, and only for the indexes that were defined when they were built. Release 0.4 ignores them.

## Result

`backlog.toml --scale 0.25` with an outage of 10 s, 300 Mbit/s and a spare of 2 cores. One run each, on a machine that other work overloaded:

| | Stored, MB | Serving, s | Ready, s | Searches, s | Spare's core-s until ready |
|---|--:|--:|--:|--:|--:|
| Without terms | 87.7 | 9.5 | 12.0 | 21.1 | 13.4 |
| With terms | 88.6 | 10.2 | 12.8 | 11.5 | 10.4 |

The second spare took 1.5 s longer to be elected.

**The trade-off.** A slow link pays 1% of its pull, about 0.7 s for the reference at 50 Mbit/s, and gains only processor time. A fast one answers searches about 10 s sooner. The terms are always written, because a
block outlives the conditions of the link, and the limit below bounds their cost.

## Limits and wrong guesses

- A block has terms for all its indexes or none, because one scan serves them all. They may take a thousandth of its values' size. By estimate, an index of unique ids exceeds that, so its collection is still decoded.
- The first limit was a 1,500th, from an estimate of 0.4% for terms and sections. No block stayed below it: 4,500 patients have 2,900 family names, which take about 20 kB with their ordinals.

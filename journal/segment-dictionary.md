# One dictionary for each large segment

## Problem

The columnar layout alone stored the default 20 GB history in about 550 MB. The column report of
`measure_segment measure --columns` showed that much of it was paid again in each of about 620 blocks. Keys are random,
so a block is a random sample of the records:

- 33% was UUIDs, and five in six of them also occurred in another record;
- 38% was free text, and a fifth of that spelled the vocabulary;
- 6% was times and sequences, whose neighbours in the block are hundreds of positions away.

The adaptive word model was also the slowest part. It decoded the `text` profile at 8 MB/s.

## What each table gains

These are the column sizes of the same five blocks of the default profile (seed 1), scaled to 20 GB. The tables affect
disjoint columns, so each gain stands by itself. The dictionary itself takes 18 MB, mostly for identifiers.

| Table | Before, MB | After, MB | Per item |
|---|---|---|---|
| Identifiers | 180 | 49 | 122 bits to 20.4 for a reference |
| Language model | 215 | 151 | about 10.3 bits a word to 7.6 |
| Time curve | 26 | 16 | 19.4 bits an entry to 12.5 |
| Sequence curves | 9 | 4 | 6.6 bits an entry to 3.1 |
| Authors | 4.5 | 0.5 | 12 bytes to 10 bits for each author of a block |

## Options

- **Larger blocks** instead. They cannot share a million identifiers. With the dictionary, 64 MiB instead of 32 MiB saves
  1.8% (one second of link), but doubles the entries that each of up to eight merge workers holds. Not taken.
- **A static model instead of a primed adaptive one.** A primed model would be copied for each block and would keep its
  hash lookups. Only the static one was built.
- **Words interleaved with the cells** was the first version. Half of the time of the function that decodes templates
  was two loads from the model, because 32 MiB of output streams through the cache between two uses of a slot. One stream
  for each class, decoded in one pass, raised decoding from 153 to 209 MB/s. It costs 1.1 MB, because a run's length can no
  longer be predicted from its path.
- **The threshold for listing a word in a context** hardly matters. For 3, 7, 12 and 20 bits, the words of four blocks took
  939, 938, 940 and 945 kB, and the dictionary 874, 538, 412 and 371 kB. It is 9.
- **Ordering identifiers by field or by time** might save 3 to 7 MB of the 24 MB of indexes. That is an estimate; it was not
  built.

## Costs

- Training reads the segment once more: 50 core-seconds for 20 GB, and 2 s on one thread at the end.
- A restore must fetch the dictionary first, 3 s of link in which no block of the segment can be decoded.
- Losing a dictionary stripe loses the whole segment instead of one block. A normal rebuild needs every stripe anyway; only
  forced recovery is affected.
- On a 108 MB history the dictionary only broke even in size (5.94 MB either way), though it decoded 2.5 times faster.
  Segments below 128 MiB therefore have none.

## Mistakes

- The first loader sorted a context's words by weight before it linked their child contexts, while the trainer stored the
  children in unsorted order. Every round trip passed, because encoder and decoder shared the wrong links. Only the size
  showed it: 11.9 bits a word instead of 7.6.
- Fuzzing found a damaged dictionary that loaded, but encoded blocks that did not decode. The loader now requires a
  strictly ascending vocabulary, so that no word has two entries.

# Columnar blocks with planned models

## Problem

Rebuild time is stored bytes divided by goodput. Key-sorted entries under zstd -3 take 1.8 GB for the default 20 GB
history, or 290 s of link. The format may know nothing about a workload.

## Decision

Values become integer cells in columns, and all columns share one range-coded stream in document order. Any column can
therefore be predicted from the latest value of any other, which separately compressed columns would not allow. A planner
chooses the predictions by coding samples. Without a dictionary, this stores the history in about 550 MB;
[segment-dictionary.md](segment-dictionary.md) takes it further. The price is serial, adaptive decoding, which is several
times slower than zstd.

The format was tuned on the output of six generator profiles, on the FHIR and WFP samples, and on one separately written
trace with Python's JSON spelling, ISO times, sequential ids and clock skew. The `held-out` profile was measured only
after the format was final.

## Later changes, each by itself

Speeds are per core of an AMD EPYC virtual machine. Other work shared its cache, and they vary by about 10% between runs.

| Change | Result | Kept |
|---|---|---|
| Least-squares slopes as predictions | Serial numbers: 19.6 to 12.2 bits | yes |
| Keys of irregular objects stay data until they prove frequent | `irregular`: 1.1% smaller | yes |
| Three instead of 40 candidate sources for small columns, where a section has thousands | `irregular`: encoding 6.9 to 9.1 MB/s, same size | yes |
| Reusing plans across blocks, guessing majority values, skipping the field search in text without digits, and comparing with zstd on a quarter of the rows (measured only together) | Encoding 35 to 50 MB/s, same size; no gain in decoding | yes |
| A linear scan of the curves instead of an exponential search | From 7.4% of the decoding profile to 1.4% | yes |
| Column state and models laid out in fewer cache lines | Alternating runs: decoding 241, 202 and 201 MB/s before; 210, 210 and 212 after | yes |
| Deferring a document's identifier lookups, so that their cache misses overlap | From 12.6% of the decoding profile to 10.2%; too little for the added state | no |
| Transparent huge pages (`glibc.malloc.hugetlb=1`) | No gain above the noise | no |
| A 16-ary tree of prefix sums instead of the Fenwick tree, whose search takes 11% of decoding | Three alternating runs: default profile 209–230 to 195–213 MB/s, `tiny` 112–117 to 116–128 | no |
| mimalloc | Decoding 232 to 218 MB/s in one run | no |

The 16-ary tree was a wrong guess: fewer dependent loads gained nothing. What remains in the decoding profile is mostly
cache misses, in frequency tables, context hash tables and the identifier table.

The `irregular` profile encodes far more slowly than the others. It has about two million scalars in a block, and
thousands of columns that each need a plan.

## A bug in plan reuse

A reused plan could name a column that the block had allocated but never recorded, and the planner then panicked. The 200
cases of the seeded tests missed it; a run with another seed found it after 898. It has a regression test now.

## Extreme shapes

One block each, with the peak memory of a process that also holds the entries before and after. They are slow but bounded.

| Shape | Encoding, MB/s | Decoding, MB/s | Peak RSS, MB |
|---|---|---|---|
| A string of 16 million digits | 119 | 479 | 67 |
| 170,000 small patches of one wide record | 8 | 57 | 165 |
| 3,600 fields of random precision in every record | 2.3 | 5 | 215 |
| 170,000 collections | 6 | 32 | 387 |
| Two versions of a map with 900,000 random keys | 1.4 | 483 (rows were smaller) | 624 |

# Small sections with static models

## Problem

A block of format 1 is 32 MiB of adaptive cells, so one record costs 130 ms and a spare had to decode all 20 GB before it
served. Each block also learned its paths, plans and tables again, and nothing matched text across records: 285 MB of
notes that repeat real passages took 27.2 MB, against 6.2 MB for `zstd -12 --long=30`. Real prose without a dictionary
decoded at 7 to 20 MB/s.

Figures are for one segment on an 8-core AMD EPYC virtual machine, and `field` means its 20 GB with seed 2. Sizes of
`field` during tuning come from every tenth block, which understates the whole by 3 MB.

## Design options

| Option | Result |
|---|---|
| (a) Small sections, static models in the dictionary | Built. 0.6 ms a section; `field` 357 to 329 MB together with the tables below |
| (b) Current state apart from the history | Not built as a format. By estimate the 3 million current values are still over 5 GB and hold most of the new words, so one core needs over 40 s or sections as in (a). It would also store each record's key twice |
| A primer: a sample that the decoder replays and then freezes | Not built. It stores the sample's noise, about 4 MB for 256 MB, while explicit tables fitted to 2 GB take 0.3 MB |
| Adaptive blocks with a dictionary at every size | 2 to 5% smaller than static sections of 32,000 events on the tuning sets, and trained 2 to 5 times faster. Kept below 64 MiB |

## What each change gains

| Change | Before | After |
|---|--:|--:|
| Timeline table: author, time and sequence by position; gaps in the author's ranks | `field`, about 48 MB of columns and curves | 42 MB |
| Identifiers ranked by first position, in groups | 18.8 bits a reference | 12.8 bits, for about 4 MB more dictionary that first positions mostly win back |
| Language model from 2 GB instead of 0.6 GB, run lengths by path | `field` words, 150 MB | 142 MB |
| Copies within a section, without a dictionary | `fires` 0.42 MB, `medquad` 2.73 MB | 0.29 and 2.63 MB |
| Passages, with the language model that codes them | `medquad` notes, 17.4 MB | 6.7 MB |
| Passages include their stored parts, a copy replaces the copies it covers, and static models list the offsets (measured only together) | 6.7 MB, 657,000 copies | 4.3 MB, 274,000 |
| Successors stored by rank in the shorter context | `medquad` model, 0.33 MB | 0.30 MB |
| Gap size predicted by a moving average, and no contexts that occur in only one part of a partial sample (together) | 29 million counter writes, 133.1 MB | 130.3 MB |

## Section size and cache misses

A cache miss costs several hundred nanoseconds on these machines, and the tables take about 200 MB.

| Version | `field`, MB | One section | Headers | Dictionary |
|---|--:|--:|--:|--:|
| 32,000 events; ranks by binary search | 324.0 | 3.8 ms | 31 core-s | 4.8 core-s |
| Ranks stored by position; static models for the timeline | 323.7 | 3.6 to 4.6 ms | 15 to 16 | 4.3 |
| 8,000 events; lookups in separate passes, whose misses overlap | 326.2 | 0.7 ms | 8.6 | 4.5 |
| A bucket index instead of a binary search in static tables | 325.9 | 0.6 ms | 7.2 to 8.6 | 2.2 to 3.4 |

With the first row the reference site was ready after 107 s, because 2,000 point reads come before that. The smaller
sections cost `fhir` 5% and `wfp` 9%.

## What failed

- **Exclusion** in the language model, with weights refitted by iterative scaling. The guess was 5%. `medquad` took
  2.939 MB with it and 2.919 MB without; `fires` and `xquad` did not change. It was removed.
- **Listing thresholds** hardly matter: 3, 6 and 9 bits gave 324.0, 323.9 and 323.7 MB.
- **An anchor in every second window** instead of every fourth made the notes larger, 5.2 against 4.3 MB.
- **Training with warm encoder hints.** Blocks start cold and then chose a container style that training had hardly seen,
  which cost the counters 1.4 MB. Training now resets the hints for each run. Their total did not measurably fall:
  130.3 MB from every tenth block before, 130.7 MB from every fourth after.

The held-out sets were first encoded after the format was tuned, and prompted one change: the smallest segment with a
dictionary went from 4 to 2 MiB, because `clinical` needed 4.8 cores without one. `browsers` is 5% larger than in format
1; 0.13 of its 0.85 MB are models. `tldr` is 19% larger and `clinical` 10%, which is the price of the static language
model; they decode 5 to 7 times faster.

## The roofline

`experiments/entropy` wraps each draw of the generator and sums the information of the distinct ones. It counts a draw
even where the result is invisible, and takes lifetimes and the vocabulary as known, so it is an estimate: `hot-key` is
stored 0.3% below it.

- `field` has 311 MB and takes 329. The rest is spread thin: section headers, attributes of households, session ids,
  serial numbers and words, each about 2 to 4 MB by estimate.
- `irregular` has 2,147 MB, or 344 s of link, so 300 s is out of reach. It takes 3% more.
- The reference site was to hold 330 MB, and will hold about 345. Its newest 3% are unmerged segments, whose edits
  repeat the whole record: 240 MB of them take 9.9 MB, and 60 MB take 3.3 MB. Even a base at its entropy would leave
  328 MB. Coding those edits against the base would make one section depend on dozens of others, and was not built.
  `--merge-policy 1%` would give about 336 MB, but invalidates old disks three times as often.

# The content of attachments is placed before it is logged

## Problem

Each byte of a photo crossed the link 8 times: once up, 3 times in the tail and 4 times in the seal. The server took one
large write at a time, and a device's later writes waited behind its photo. At 5 photos a second, the p99 of other writes
was 98 s. Photos that waited for space filled the whole outbox.

## Options

| Option | Verdict |
|---|---|
| Commit each stripe to the manifest, then log its hash | A register commit for each photo, and a root that grows with the unsealed ones. |
| A store of content beside the segments | A second set of rules for erasure, salvage, exports and backups, and the old one stays for stored attachments. |
| The batch names the stripe, and the seal takes it over (chosen) | Chunks stay entries of the log, and end as the external values that segments already had. Phones of 0.4 and salvage use the same placement. |

## Why it is safe

- A write is admitted only once its stripe has k + 2f holders, so a saved write has the margin of a sealed one.
- The stripe holds back the deletion floor until a seal lists it. A successor lists what its recovered batches name
  before it deletes anything.
- The author keeps the content with the write, until the seal (rule W3).
- A seal takes over a pack only with all its chunks, so an erasure finds every stored byte through the log.
- All writes of a background upload have the envelope of its placeholder, so none passes an erasure that followed it.

A successor waits for content only after it has committed the restore point. Waiting before left the tail without its
margin for as long as a holder of one photo was absent; the simulator found that.

## Evidence

Share of rebuilds that start at once, from `pallas-placement-sim --devices 150 --days 7 --samples 500 --daily-photos 20
--history 300MB --scan-seconds 1800`, one run each. Larger sites, longer runs and other expansions are not measured.

| Expansion | No stable device | 5 | 12 |
|---|--:|--:|--:|
| 4, as records | 81.4% | 99.6% | 100% |
| 2.75 (chosen) | 81.4% | 99.6% | 100% |

In that run the stable devices had fewer fragments of a photo, and with five of them `pallas check` passed in 215 samples
instead of 493. They now have as many as of records, and only the other devices have fewer.

On a site of 150 devices k is 12, and the extra fragments of a low k made n 39, so a byte crossed the link 4.25 times. A limit of n = 3k makes that 4.0, and with
k = 24 it is 3.75 (computed, without the tenth that headers and losses add). In the command above, `--attachment-expansion 2.57` gives that n, and the same three shares.

`scenarios/photo-uploads.toml` offers 5 photos a second beside the peak load:

| Machine | p99 of the other writes | Photos saved in 60 s |
|---|--:|--:|
| Idle, one seed | 726 ms | 78 of 309 |
| Shared, three seeds on two builds | 618, 785, 813 ms | 70 to 88 of about 290 |

A fourth run on the shared machine gave 23 s, while its load generator was 1.9 s late. All photos would need 4 MB/s, two thirds of the airtime, and the requests take over half.
So at most 3 a second fit, and the others wait on their devices. In its first 30 s a run placed under 1 a second at 60% airtime, and later over 2 at 90%. The slow start is not examined.

### The limit of uploads

These are single runs of the virtual site, with `--devices 150 --absent-devices 0 --roaming-devices 0 --history-mb 4 --photos 5 --serve 600,600,600`.

Without photos, the requests take 55% of the airtime, and up to 71% during a seal. A megabyte of photos crosses the link 4 times, or 4.3 with headers and losses: 0.68 s.
Its 240 stores and their acknowledgements add about 0.14 s. So a link without any idle time would carry 0.54 MB/s, or 2.7 photos a second. Five cannot fit.

| Variant | Photos, MB/s | Airtime | p99 of the requests in each 20 s, ms |
|---|--:|--:|--:|
| Before | 0.24 | 92% | 792, 729, 658 |
| 8 stripes at once instead of 4 | 0.23 | 91% | 603, 598, 490 |
| A queue of 60 ms instead of 30, and a spare share of up to 58% instead of 40% | 0.32 | 98% | 798, 800, 758 |
| **No seal is spread while content is being placed** | 0.33 | 91% | 730, 748, 1,039 |

Most of the placed bytes had not been photos. A seal of up to 2 MiB went to all 150 devices, at 12.5 times its size, and after 8 s it inherited the class of subscriptions, which outranks
uploads. Such a seal now gets its usual holders, and a scan spreads it once the link is idle. A seal without uploads beside it is spread as before.

On real processes and idle machines, three seeds then saved 96, 76 and 88 of about 300 photos in 60 s, against 70 to 79 before. The p99 of the other writes was 857 and 799 ms. In the third,
206 writes and 217 reads were still open when the run ended, which is over 1%, and 0.7 s of the load.

The longer queue is not kept. It also applies to subscriptions and to the later copy, whose p99 is already above its target, and it raised the median from 170 to 240 ms.

What stands in the way: 9% of the airtime collides and 11% is idle, because the share falls whenever packets queue. A lower n is the only large gain left, and costs margin.
A chunk below 48 kB has a k below 12, and then crosses the link more than 4 times.

## What stricter checks found

The simulator first exempted the attachments of erasable records from most checks, and took the product's index of erasures as its oracle. It now judges them like
records, by their keys, and `--uploads` gives every seed uploads. That found these bugs:

| Bug | Fix |
|---|---|
| A survey's marker erased an attachment that was saved between its plan and its write | The marker has the versions of the descriptors as preconditions |
| The salvaged completion of an erased upload was reported as applied | The deletion of a placeholder belongs to its record |
| A salvaged survey erased the placeholder of a later upload | A placeholder is judged like a descriptor |
| An adoption published a descriptor while its chunk was being placed | No salvaged write overtakes one that waits for content |

Its oracles also lacked content: they counted unsealed stripes as garbage, cut off their holders, and required the salvage of destroyed ones. Rule A2 allows no deletion at all
once the check compares the holder, so its one earlier failure was probably a fragment that had timed out, under the id of its replacement. Rule B3 counts a write of up to 4 kB as a record,
so the check of shortages does too, but only while one is pending.

## Limits

- A pack keeps the bytes of a chunk whose write was never logged for up to 30 s, or until its seal.
- The simulator's seals build new stripes for content. Taking stripes over and packing them again have tests of the record store and of whole sites.
- An order copies batches, but not their content. The first seal lists that with new holders, and admission waits for it. A server that dies
  before this seal leaves its successor waiting for an excluded device or another order, as it does with a sealed stripe that only its disk had.
- A background upload becomes a rejected write if a later one of the same name is cancelled after its placeholder was offered.
- `pallas check` does not count the margin of unsealed content.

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

One run of 40 s of `scenarios/photo-uploads.toml` on an overloaded host: other writes were saved in 143 ms (p50) and 612 ms (p99).
The link carried 1.1 of the 5 photos a second, and the others waited. On that site of 150 devices k is 12 and n is 39, so a
byte crosses the link 4.2 times, and about 4.6 times with headers and losses. With k = 24 it is 3.75 times (computed).

## Limits

- A pack keeps the bytes of a chunk whose write was never logged for up to 30 s, or until its seal.
- The simulator's seals build new stripes for content. Taking stripes over and packing them again have tests of the record store and of whole sites.
- An order copies batches, but not their content. The first seal lists that with new holders, and admission waits for it. A server that dies
  before this seal leaves its successor waiting for an excluded device or another order, as it does with a sealed stripe that only its disk had.
- A background upload becomes a rejected write if a later one of the same name is cancelled after its placeholder was offered.
- `pallas check` does not count the margin of unsealed content.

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

## Limits

- A pack keeps the bytes of a chunk whose write was never logged for up to 30 s, or until its seal.
- The simulator's seals build new stripes for content. Taking stripes over and packing them again have tests of the record store and of whole sites.
- `pallas check` does not count the margin of unsealed content.

# Design of the history checker

## Problem

A full run has 11 million preloaded writes and over 500,000 live requests. Many have no response, and device stores are
wiped, rolled back, cloned and corrupted. The checker must find every kind of violation without the product's code, and
must not report a legal history.

## Decisions

**Take the commit order from the change feed.** A search for a linearization is exponential in the number of concurrent
writes, and an outage of 150 s leaves 45,000 pending; it was not built. The feed is not trusted: each entry must match one
request, each receipt must match its entry, and the order must respect real time. Each confirmed read then takes the
earliest position that explains it, without backtracking.

**Keep digests of the preload.** The text of 3 million records is over 5 GB. A sample alone would leave most reads
unchecked. The model keeps a digest of each record and text within 512 MB. At full size that left 1,083 of 112,500
confirmed reads and 624 of 270,000 outcomes undecided.

**Count undecided observations.** With only two results, missing evidence would be either a false alarm or a silent pass.

**Track stores, not devices.** A snapshot or clone copies a store's obligations, and a rollback restores them. Exempting
every device with a fault would hide the bugs that the fault is meant to find.

## What failed

Scripted tests passed while random histories of a correct model site still produced false violations:

| Wrong assumption | Correction |
|---|---|
| Order holds for writes that are pending during corruption | Corruption may break the outbox's chain, so a wrong order is undecided for exactly those writes. |
| A device's logged writes can be permuted among themselves into log order | A clone's write moved a logged write behind an unlogged successor. Each write now stays between its request and its response. |
| Of two concurrent requests, the unlogged one came last (seed 588) | Corruption after the read may have removed the earlier one. The read is undecided. |
| The log gives the order of two concurrent logged requests (seed 3701) | It need not after corruption, because a snapshot or a clone may deliver a removed write late. The read is undecided. |

For seed 588, the first guess was the placement of unanswered writes; trying both placements changed nothing and was
removed. Seeds 0 to 9,999 now pass.

The first full-size benchmark reported one wrong read among 270,000. The checker was right: the benchmark computed the
first answer after the outage before it saved the pending writes. The corrected benchmark, with the same live load and a
1 GB preload, has no violation.

With `hot-key` and local reads that stated no version, the check did not end within 90 s. With the cached version in the
answer, which is tried first, it ends in well under that.

## Narrowing the undecided cases

Three of the corrections above were weaker than the promises. The model site was the cause: its corruption
removed arbitrary outbox entries silently, which the guarantees do not allow. It now turns entries into `lost`
placeholders, or truncates the outbox and reports a repair. The checker requires the same of the product, so a reordered
or silently dropped write is a violation after a corruption too.

An open order of concurrent writes made every wrong value undecided. The checker now searches the possible orders when
the first one fails. It merges states with equal content and remaining writes, so 8 concurrent puts (40,320 orders) fit
the limit of 50,000 steps.

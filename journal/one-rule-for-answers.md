# One rule for a device's answers

## Problem

Server pages bypassed the outbox, local pages trusted a subscription's membership bits, and nothing recorded what a page
had omitted. Pending records vanished during their upload, and deleted ones came back offline.

## Options

| Option | Result |
|---|---|
| Forget a copy that an answer proves outdated | Built for subscription loads. The model found a moved record missing from both wards (seed 48). Replaced. |
| Apply feed entries to whatever copy there is | Not built: with a gap it gives states that never existed. Used only without a gap. |
| Hold an answer until the subscriptions catch up | Not built: it does nothing for unsubscribed copies. |
| Hold an answer until the outdated copies are fetched | Chosen. It costs a round trip only when there is such a copy. |

Finding those copies needs the order of the cache, whose row keys are hashes. It is built by one scan at the first list
and then maintained, so a device that never lists pays nothing.

## What the model found

The first version failed 23 of 500 seeds. Some were the model's fault: without a copy, a device cannot predict that
an edit before a `put` in one batch fails. The rest were real:

- A delayed page restored a state whose newer copy had been evicted, even by storing that same page.
- A page claimed a subscription's position for a copy that only a lagging subscription held.
- A conditional `put` that would fail hid that a later patch moved the record into the page.
- A write made while an answer waited for its fetches was left out.
- A state that a subscription only implied was not stored, so an older copy returned once the subscription ended.
- A refused poll let the outbox release an edit before its index subscription had seen it.

The last of these appeared in only a few of 210,000 seeds. The model also inferred too much from omissions: a device learns
nothing from the absence of a record of which it has no copy, and a page cannot hold what a concurrent answer showed first.

## Search

Collation keys were rejected: they depend on the library's version, yet cursors and subscriptions store terms. Folding
uses Unicode's normalization, case folding and character properties. Only Arabic keyboard variants and apostrophes need a
table. Dictionary segmentation was rejected because names are not in dictionaries, so scripts without spaces match by
adjacent characters.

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

Unicode has no mapping for letters that are merely interchangeable, such as Amharic's homophones, so the table grew. For
optional spaces (`de la Cruz`, `عبد الله`):

| Option | Result |
|---|---|
| Scan every prefix of the search word, and check the candidates | Not built: a search for `mariam` would first read every Maria. |
| Lists of particles for each language | Not built: they are never complete. |
| Index and search runs of up to three words as one | Chosen. A name of three words has 7 terms instead of 4; a text of over 12 words has no more than before. `mariam` also finds Maria Mendez, and a subscription to the prefix `an` no longer covers the search `ruiz ana`, which finds `Ruizana`. |

Folding `ü` to `ue`, or a nasal conjunct to an anusvara, would lose `Muller` or a half-typed prefix. Both spellings are
indexed and searched instead. U+200B is a word boundary in Khmer and a pasted accident in Latin, so it counts as punctuation:
the parts and the joined word are both terms.

## Omissions

The oracle let a partial page omit any record, and let a complete page be older than an earlier omission. It now asks a copy of
the device's store which records it can get offline, and judges their omissions as strictly as values. For a record without a
copy the weaker rule is all that a device can meet offline: it cannot know why a server's page lacked it.

The stricter oracle alone found nothing in 20,000 seeds, except three false alarms from probing the store before the end of its
transaction. But the model's five records had never filled a page of a subscription. With pages of 1 to 3 items, 2 of 20,000 seeds
showed that a record which moves behind the cursor during the first load is missing from a complete subscription. One of
40,000 showed that a page which ends within a batch leaves the subscription older than the answer. About three seeds in a
million showed two more: a feed's edit of a record that has entered a lagging subscription, and a delayed page whose copy
contradicts a newer page only with an own edit on top. Both now fetch the record, so a device that follows the feed beside an
index subscription fetches each edited record of which it has no copy. Seed 15099400 was a false alarm: the new rule took a
record that only a pending `put` had shown for a copy.

Seed 70210737: a subscription with a permanent error released the outbox, but still answered. Testing the error in both
places was not enough, because the error can clear while the snapshot is still old. The error now resets the subscription.

## Unusable answers

After a forced recovery, an answer is unusable while an earlier own write has no receipt. An unreadable outbox entry got a
random id at each start, so it lost its receipt, and on a full site it never got another. Each answer was requested again
at once (seeds 70979308 and 70242886).

| Option | Result |
|---|---|
| Store a placeholder over the unreadable row | Not built: it needs space at the start, and would destroy a row that only a read error hides. |
| Ignore unreadable entries in the test for gaps | Not built: the real write may be saved on another branch. |
| Take the id from the receipt, or else derive it from the successor's | Chosen. It writes nothing. |

Retries back off from 5 ms to 1 s. Waiting for the receipt instead would have covered only this cause of an unusable answer.

A real gap on a full site still blocked all reads of its device (seed 133618425). It now blocks only the reads of its records and
their collection's pages. The first version of that failed 1% of the seeds with floods, because the key index keeps the rows
of a released write that had become unreadable.

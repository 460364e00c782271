# Conflicts when the device does not know what its app has seen

## Problem

A write without a version never conflicts with a removal, because it may follow a "not found". The device sent no version
whenever it had none, also after it had lost one: by an eviction, a corrupt row, a damaged log, a forced recovery, or a full
store and a restart. An offline `put` then undid a deletion as `applied`. Separately, a pending batch that patched an unread
record showed its own value under the saved version, and if it was rejected, a write with that version replaced the hidden value.

## Lost versions

| Option | Result |
|---|---|
| Every write without a version conflicts with a removal | Lists each creation under a reused id, and two equal creations |
| One flag for the store, set at the first loss | The same on every phone that has once filled its cache |
| Keep the marks when a value is evicted | About 100 bytes a record without a bound, so they are lost later anyway |
| A Bloom filter of the records whose marks are lost | Chosen. At most 16 KiB. By its formula, 2% false positives at 10,000 records and 28% at 50,000 |

A false positive lists a needless conflict only for a write without a read that meets a removal or an equal record. A full
filter equals the second option. For a record in the filter the device sends version 1, which every release evaluates as
"has read something, and nothing after the site's first write". That would count the first write itself as seen, so from
format level 5 the envelope says that 1 stands for an unknown version.

## Power loss

Marks are stored after the answer, so that a cancelled read does not count, and without an fsync. A power loss could therefore undo the first
mark of a record, and the store then equalled one whose app had never read it.

| Option | Cost |
|---|---|
| Sync each first mark, and wait for that | A read that is cancelled during the fsync counts as seen, and hides an overwrite |
| Put the key into the filter before the answer | A phone that lists 50,000 records fills its filter for ever |
| A durable flag "marks may be unsynced", which fills the filter at the next start | A killed process leaves the flag set too, so most phones would have a full filter for ever |
| Clear that flag soon after a read | Two fsyncs for each isolated read |
| **One row with the keys whose first marks are not stored yet** | Chosen. One fsync for an answer that shows a record for the first time; it also covers the earlier marks |

A start moves only those keys of the row into the filter whose marks are still the old ones, so a killed process adds none. The first version listed only keys.
The simulator then found, in 2 of 14,000 seeds, old marks that survived a restart because a full store could not replace their row: a read deletion, and a higher version.
The row therefore has the old marks, and also lists a read that lowers a version. It keeps all old marks of a record: with only the first, marks that a full store had taken late survived too. This was first left
open for the cost of that fsync, which is small beside a round trip on Wi-Fi. An app that reads many subscribed records one by one, each for the first time, pays it for each.

## Hidden members

The first design kept the shown version, and stored in the marks that it hid a value. An eviction would have lost that, and
a precondition on the current version would have failed, against the documented rule. The device instead shows version 1, or
null for the record whose version is 1. That needs no state, so it also holds for an app that passes versions itself. It
applies only if the patch changes or removes a member; one that only adds members hides nothing.

## Related leads

- An own record was unavailable offline after its seal because subscriptions above 8% of the cap left evictable rows of over
  512 bytes no space. All rows now share the 1% that only small ones had.
- A patch under a scalar that another device has made an object is `applied` only if it keeps all of that device's members. That is
  no wrong answer.

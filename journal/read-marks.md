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

A read takes no fsync, so a power loss can undo the first mark of a record. The store then equals one whose app never read
it. That is a known issue, because each option has a cost:

| Option | Cost |
|---|---|
| Sync each first mark, or its key in the filter | An fsync in each read of a new record |
| A durable flag "marks may be unsynced", which fills the filter at the next start | A killed process leaves the flag set too, so most phones would have a full filter for ever. In the fixture, a full filter kept a creation under a new id `applied`, but listed one under a reused id and the second of two equal ones |
| Clear that flag soon after a read | Two fsyncs for each isolated read |

Not tried: a boot id in the flag would tell a killed process from a reboot. The flag must be durable before the answer, whereas
the runtime queues the marks and does not wait for them.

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

# Cursors that name their branch

## Problem

A forced recovery reuses positions. A stream that was closed meanwhile resumed at the same number in the new branch, and skipped
that branch's earlier writes. A cursor with the branch ends that, but apps of 0.4 keep plain positions, and the same number can come
from a list of either branch.

## Options for a plain position

| Option | Why not |
|---|---|
| Refuse all after a forced recovery | Such an app could never follow changes again |
| Always resume from the fork | The repeats grow for the rest of the site's life |
| Accept those above the device's first position in the new branch | After a rollback the old branch is the longer one, so the usual case still skips |
| Store each shown position | An fsync in every read |
| Store a bound on the shown positions, accept those above it, and those below it that were just shown | Built first. It skipped changes for a position from another device, and for one that a new list had shown too |
| A gap in the log at each order | The record store, seals, salvage, the follower and the import of a history all take a gap for a loss |
| An offset for each branch in the device's API | Apps compare positions with versions and receipts, so all of those would need it, and would then differ from exports, the follower and devices of 0.4 |
| **Refuse what was not just shown, and resume from the fork while a number may be reused** | Chosen |

A plain position is accepted only if the device has shown it since its start, as the position of a list, or as a change of the same filter.
It may be reused if it is at most the device's bound, or 1,024 positions or 1/64 above a restore point. The changes then start at the
fork, which the device reads from the server's status. An app that skips changes up to a record's version is unharmed. The `next` of such a page has the generation in
its upper bits, so paging ends.

The bound runs ahead by 1,024 positions or 1/64, so a site of ten million writes stores it about 400 times.

## Costs

After a forced recovery, an app that keeps plain positions lists again after each restart of its device, and gets repeats until the log has passed the reused positions.

## What remains

An old branch can have shown any number. So one case still skips: an app moves to another device, the old branch had run further than that device or
the margin above can tell, and the device has just shown exactly the app's number. The request then equals a valid one. Only resuming from the
fork for ever would end that, and every start of every such app would download all changes since the recovery. Cursors have no such case.

## Versions in preconditions

An `if_version` is a plain position too. Up to the device's bound, it passes only if the app has read or put the record at that version or
a later one in the new branch, or has received the change at that position since the device's start. Otherwise it is a conflict.

| Option | Why not |
|---|---|
| Fail it if the record was read before the recovery, and not since | Built first. It missed versions from events, receipts and other devices |
| Fail it unless the record was read or put since | A salvaged `put`, or a read of a lower version, would let any later version pass |
| Fail it unless exactly that version was read or put since | An app that edits from the change stream would get a conflict for each write |

The cost is a needless conflict for a valid version below the bound that comes from the receipt of an edit, from another device, or from an
event before a restart. A read ends it. A store of 0.4 that first connects after the recovery has no bound, so there it applies to all versions.

A version above the bound still passes, as the README lists. So does an old one that the device has shown again for the new write: the request
equals a valid one.

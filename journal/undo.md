# Undoing one mistake

## Problem

A script overwrote 5,000 cards at 10:00. The documented undo, an export `--as-of` and an import with `--overwrite`,
repaired them at 16:00 and reverted all 1,300 good edits since.

## What a record becomes

| Option | Verdict |
|---|---|
| Revert each selected write against today's value, newest first | Rejected on paper. With `x: 1 → 2 → 3` by two mistaken writes, undoing the first and then both gives 2, because the first counts as undone although its `x` was kept |
| **Replay the history without the selected writes.** Each remaining write contributes the members that it changed; an increment its delta | Chosen. The result depends only on the set of undone writes, so selections may overlap and come in any order |

A `put` carries members that its app never touched, so only its difference counts. A `patch` counts for each member that
it names, also with the mistaken value: that may be a deliberate, independent edit, so it is kept and listed.

## Knowing what is undone

A repeat must not subtract an increment twice.

| Option | Verdict |
|---|---|
| A marker record with the undone positions | Rejected. A forced recovery reuses positions, salvage can separate a marker from its write, and 0.4 refuses an export with an unknown reserved collection |
| **The author's name states the selection:** `undo of ward-1 from … to …` | Chosen. It is atomic with the write, readable in every history, and needs no format. Before it writes, an undo checks that the earlier ones explain the record's state |

My first version wrote only records whose value changed. Two runs of a script, undone one after the other, then left the
first run's value: nothing recorded its undo. An empty `patch` now does.

## How it is written

| Option | Verdict |
|---|---|
| Conditional writes through the tail | Rejected on paper. Each race with a device lists a conflict that nobody made, and one with an erasure logs the erased value |
| **A bulk load,** which reads the histories while no other write is saved | Chosen. It has no race, and a commit is atomic. The devices' writes wait, so a first pass without the load finds the records that need a write |

The selection scans every block of its collections, without attachments' bytes, because no index orders the devices' clocks.

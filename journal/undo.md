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
| **A bulk load,** which reads the histories while no other write is saved | Chosen. It has no race, and a commit is atomic. The devices' writes wait, so the records are decided before it opens, and again only if their versions have changed |

The selection scans every block of its collections, without attachments' bytes, because no index orders the devices' clocks.

## Measurements

Cards of 0.8 kB, four times as many as the script overwrote, and a later edit of 26% of those. Eight devices on loopback,
release build, one run each, on a machine that was shared and overloaded. Every card was compared with the expected one.

| Overwritten cards | Dry run | Undo | Longest wait of a device's write | Repeat | Resolving the conflicts |
|--:|--:|--:|--:|--:|--:|
| 5,000 | 0.3 s | 1.0 s | 0.8 s | 0.1 s | 0.2 s |
| 50,000 | 4.8 s | 14 s | 3.3 s | 4.1 s | 6.7 s |

In the `dev` profile, at 50,000 cards, one commit of up to 192 MB made the devices wait 40 s, and commits of 8 MB 6.6 s. The
price is that a large undo is atomic only for each commit.

Each write after the first selected one costs time in proportion to its record's size. 100 later patches of a record with
300,000 members took 247 s, when each record was still decided twice. Replaying only the members that a patch names would
remove that, and is not built.

Undoing the creation of 20,000 records took 22 s (release) when the commit read each history by itself, and 10 s (`dev`)
with one request for many.

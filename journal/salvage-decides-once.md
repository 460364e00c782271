# Salvage decides each outcome once

Current. It supersedes the corrections of [salvage-origins.md](salvage-origins.md), and keeps its origins.

## Problem

0.4.0 promised that a record ends as its branch showed it in any order of stripes, batches and outboxes. After each source it merged both
logs' entries of every record, and wrote corrections. That planner grew from 570 to 3,771 lines, and failed 5 of 1,000 fresh seeds of its
comparison, which also exempted records. Eleven of the README's 23 known issues followed a forced recovery.

## Options

| Question | Option | Verdict |
|---|---|---|
| The outcome of an unsealed write | Treat it as a late outbox, with versions lowered to the fork | Not built. Every `if_version` above the fork would fail, also when all sources return together |
| | **Evaluate it on the branch's log, rebuilt from the origins** | Chosen. It runs once at intake, and again only in an adoption |
| Where an adoption finds the branch's state | A second record store with the branch's stripes and batches | Not built. It is exact, but a rebuild loses it, and it keeps erased values |
| | **The values in this log, in the order of the origins** | Chosen. Every recovered write is logged with its value, and the format is that of 0.4.0, so a salvage continues across the upgrade |
| Records that both branches wrote | Merge them | Deleted, with the retries of pending edits. An adoption skips them, or replaces and lists them on request |
| The order of sources | Outboxes first for 30 s, as in 0.4.0 | It made every return out of order |
| | **Stripes, batches, outboxes, batches after a gap** | Chosen. An outbox from another branch waits 5 s for the rest of its group, and then while the salvage progresses |
| Lost stripes | Leave them to the command | Their writes always precede what the log has, so they could never return "together" |
| | **Adopt when the last has returned** | Chosen. It is the same code |
| A marker after a missing batch | Unknown position, as in 0.4.0 | It erased a knowing creation |
| | **The marker states the position at which it was planned** | Chosen |
| Import and salvage of one write | Recognise the copies, as in 0.4.0 | It missed outboxes and lost stripes |
| | Forget a closed branch | Loses what returns later |
| | **A closed branch's writes are listed conflicts** | Chosen |

## How often the command is needed

The generator of `crates/pallas-server/tests/salvage` has five records, three devices and up to 80 writes, half of them with erasures.
A shuffled run returns stripes, batches, parts after gaps and outboxes in a random order, with restarts. It is far more hostile than a site.
0.4.0 ran 1,000 seeds from 485403416500. The new design ran 12,000 from 100000, a quarter in each row. The machine was shared.

| Shuffled runs | 0.4.0: runs with a correction | Runs that need the command | Records for each such run | Sources together: runs that need it |
|---|--:|--:|--:|--:|
| Stripes lost in a quarter | 61% | 42% | 1.9 | 0 |
| The same, and this log writes too | 58% | 25% | 1.7 | 0 |
| Stripes lost, and a restored tail | 66% | 30% | 1.9 | 0 |
| The same, and this log writes too | 63% | 18% | 1.7 | 0 |

0.4.0 had no command. It corrected by itself, and ended wrong in 5 of its seeds. Its count includes the corrections after lost stripes, which
are still automatic, and those of records that both branches wrote. The new count is of the records that only one branch wrote, and that no
failed batch links to another.

The comparison now requires the branch's value and attachments of every record, after `--include-edited` if a batch links it to an edited
one. A record that this log has written must keep that value, or list it as overwritten. It also checks that each write is logged once,
that none replaces a later one, and that a text is readable exactly if it is in the branch. Two variants of a seed take 0.1 s of a core in a
release build. The first 32,000 seeds of the new design found 12 failures with 8 causes, which are among its pinned seeds.

Seeds 400000..450000, with two variants each, then found five more: a purge that repeated forever a descriptor whose upload was erased (2), an
adoption that deleted an upload whose parts had returned out of order, a batch that failed because an adoption had resolved its conflict, and a gap
in the checker. Injected query failures consume random numbers, so the purge's two seeds no longer reach that state.

A review found the comparison of conflicts weaker than 0.4.0's. It requires equal lists only if the sources return together, no stripe is lost and
this log has not written. After an adoption it now requires every value that the branch listed, except for edited records. That showed that
an adoption missed overwritten values. The site may list more than the branch, which is not checked. After these fixes, 2,000 seeds passed with all eight
variants. Another 50,000 from 6100270000, with two variants each, then had five failures, all with shuffled sources: after the
adoption the values are right, but one value that the branch listed is not listed. Their offsets are 6540, 30447, 33300, 37321 and 46696. A purge had erased the listing of an earlier adoption and kept its original, and the next adoption took that write id for done. It now derives another.

With all eight variants, 2 of the next 4,400 seeds failed alike: the id of a listing depended on the number of earlier changes, so one with another value passed for it.
It now compares the values. A campaign from 930300000 then found one further cause, at the offsets 34860 and 36489: a lost stripe had created a deleted record again, so the conflict of its attachment lacked the previous descriptor.
An adoption now also compares the overwritten descriptors of each record that a lost stripe has written.
Of the next 50,000 seeds from 952000000, with all eight variants, one failed: a restored tail had resolved a conflict only in this log, so the
write that resolved it in the branch failed as a whole. After that fix, 50,000 seeds from 953000000 passed with all eight variants.

The planner has 3,220 lines without tests, down from 3,771, where the review had estimated 700. The merge, the retries and the imports are gone, but
an adoption needs the branch's log, and reusable ids need the purge.

## Wrong guesses

- That a marker could retain its record whenever it returned out of order. A retained record admits a blind `put` that a full marker
  rejects, so the test for a later value is exact instead.
- That a batch's entries show its effect. After one adoption they do not, and a second one undid half of a batch. The list of batch effects
  from 0.4.0 came back.
- That an upload which is erased here can be dropped from its write. The attachment that it had replaced returned. It is now a deletion.
- That an erased record's chunks are recognised by their key. Only the progress record of the same write names the record, and a second pass
  logged the bytes again.

## A false alarm, and a loss

At 7c03d20f, the simulator's seed 91014690 reported that an erased write followed each erasure of its record. It did not. The patch was issued at 37 s, after an
erasure at 28 s, and is in the shared prefix. The operator ordered a second erasure at 155 s, which the old branch appended without a quorum and never served.
Its purge erased the patch at 214.9 s, and its marker followed at 215.3 s. The checker dated an erasure only when a server served it, so it missed this one during the purge.
It now also accepts the purge of an entry that was issued before the order of an unserved erasure, if the log has the origin of that marker. It already accepted
those entries once the marker was served. With that change alone, the seed has the same trace at that commit, and passes.

A different loss was real. An envelope named one marker, and the first notice of the new branch replaced it. The log learned what a device knew of
the old branch only from its pending writes. So a device that rejoined with an empty outbox counted as uninformed, and a salvaged marker covered the record that it
created again.

| Option | Obstacle |
|---|---|
| Keep the old marker in the envelope until the new branch has its own | Any later marker, also of another record, loses the knowledge again |
| Report the old branch's marker at the rejoin, and log it for the store | It needs a new message and a stored row. The device also reads the rolled-back record again, so a `put` of that value would count as informed and outlast the erasure |
| Decide that by the outcome, since a blind `put` is `overwrote` | It is `applied` if the same device had written the erased record |
| **A `put` of a record that the app has not read names the markers of earlier branches** | Chosen. The server lists such writes only while it lacks the newest of those markers. If that one never returns, each offer with a creation costs a further entry. If it returns before an earlier one, creations between the two are not listed |

## What remains inexact

An evaluation reads `{}` for an erased value. So an unsealed patch that overwrote only the removal of an erased member is not listed, and an
increment that failed on an erased text counts as applied. If a write and a marker of its record lie behind two different gaps, their times
decide until a source closes one.

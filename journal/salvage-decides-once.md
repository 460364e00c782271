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

## Wrong guesses

- That a marker could retain its record whenever it returned out of order. A retained record admits a blind `put` that a full marker
  rejects, so the test for a later value is exact instead.
- That a batch's entries show its effect. After one adoption they do not, and a second one undid half of a batch. The list of batch effects
  from 0.4.0 came back.
- That an upload which is erased here can be dropped from its write. The attachment that it had replaced returned. It is now a deletion.
- That an erased record's chunks are recognised by their key. Only the progress record of the same write names the record, and a second pass
  logged the bytes again.

## What remains inexact

An evaluation reads `{}` for an erased value. So an unsealed patch that overwrote only the removal of an erased member is not listed, and an
increment that failed on an erased text counts as applied. If a write and a marker of its record lie behind two different gaps, their times
decide until a source closes one.

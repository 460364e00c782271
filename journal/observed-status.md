# A status that follows what happens

## Problem

In 0.1.0 the pages reported states, not progress. "Work is being saved" meant "has a quorum", also on a site that saved
nothing. The time left divided verified bytes by the time since the start; stripes are pulled side by side and all finish
near the end, so it showed 17 days, 5 s before the end. A spare asked for voters, then for ensemble members, then for holders.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Saving | List the known causes of a stall: the next one would be missed | The time since the last saved write while offers wait |
| Readiness | Every 30 s: green for that long after a loss | Also 1 s after each arrival, departure or commit |
| Time left | Verified bytes; the average since the start, which includes waiting for devices | Received bytes over the last 20 s of transfer |
| One trip | Ask for every absent device: hundreds | A greedy cover of voters, ensembles and stripes. A blocked candidate now prefetches to read the manifest. |
| A page that stops reloading | A script: the pages forbid scripts | A CSS animation counts the age and turns the page red |
| Standbys | Servers connect to each other: a new kind of connection | Voters report who asks them for pre-votes, when that changes |
| Advice at headquarters | New fields in the signed report | Looked up from the headline, which also works for reports of 0.1.0 |
| A blocked restore | Stop heartbeats: two empty spares would depose each other every few seconds | Heartbeats invite a challenge; a server that was blocked itself waits 2 to 16 minutes |

The simulator compares both claims with the truth. A status that ignores stalls fails seed 15, and a check that ignores
the quorums fails seed 3.

[Rebuild progress](rebuild-progress.md) has the estimate of the time left.

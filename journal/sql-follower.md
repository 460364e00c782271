# The SQL follower

**Problem.** Headquarters wants current records in SQL. A batch holds writes and not their outcomes, which depend on the whole log before them.

| Where the evaluator reads | Verdict |
|---|---|
| The SQL tables | No working copy, but a second implementation of versions, authors, attachments and erasures, and a query for each write |
| **A record store for each site** | Chosen. It costs a server's `records/` for each site, and gives the server's answers by construction |

- **Exactly once.** Each transaction increments the site's revision, and fails on another one. Neither database waits for its disk at a commit: a crash
  that undoes rows undoes their cursor too.
- **A first load** lists the records and scans the history at once, in transactions of 20,000 rows. One transaction for all would stop the other sites in SQLite
  for minutes, and could not resume.
- **A merge** is ingested on another thread while the packs go on.
- **Memory.** A store's page caches take up to 512 MB, so all sites share one set. The follower seals its own tail at 8 MB, because the next state may be days away.
- **A rewind** keeps the changes up to the position that both branches share, and lists the records again. It keeps nothing if the old branch had a later
  erasure, because the new one has those values.
- **`jsonb` or `json`.** `json` accepts every value, but one `\u0000` in one record then fails each report that reads a member of it. `jsonb` refuses the
  value instead, which would stop its site for good. So the follower replaces the three things that `jsonb` cannot store.

## Measurements

One run each of `experiments/headquarters/measure.py`, all at once on a machine of 32 cores that ran nothing else. Each follower shared 4 cores with its
database. The files were on a tmpfs, so a real disk will be slower. [The figures](../docs/performance.md#headquarters) are in the manual.

- **SQLite's first load** took 397 s and 878 core-seconds, so 220 s is the limit for this work on 4 cores. For 271 s, one thread listed the records while another
  sorted the base segment into commit order. The 11 million changes then took 124 s. Both scans decode the whole history on one thread each, and the store decodes it a third time
  for later reads. Decoding blocks in parallel, and once, is the next step.
- **PostgreSQL's first load** did not finish while one connection parsed every value into `jsonb`. The transactions of a first load now write their rows on all four connections, and
  each updates the cursor last, in order. So there is still one cursor, where we had expected one for each range. The load then took 330 s and 627 core-seconds of the follower,
  on 4 cores of a shared machine. The gain by itself is unknown, because the earlier run was stopped.
- **40 sites** began empty, and the PostgreSQL run continued those of the SQLite run. Sites of the reference's size would add a read of an old block to each edit, and
  the decoding of each full merge. That is not measured.

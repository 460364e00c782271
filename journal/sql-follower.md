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

@M@

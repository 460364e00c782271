# Salvaged batches conflicted with the sealed writes of their own branch

- **Found by** a model tester, with the case `salvaged_batches_conflict_with_own_branch`.
- **Symptom:** the old tablets returned 35 s after a recovery from a backup, and confirmed reads had outdated values.
- **Cause:** each source had its own replay, and only that replay's memory knew which entries came from the branch.
- **Fix:** the log records the origin of each salvaged change, and every replay reads them. See [salvage-origins.md](../salvage-origins.md), which also has the cost.
- **Test:** `stripes_batches_and_outboxes_may_return_in_any_order`.

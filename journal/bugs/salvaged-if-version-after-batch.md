# A salvaged conditional write failed if its version was inside a batch

- **Found by** a model tester, with the case `salvaged_if_version_after_batch`.
- **Symptom:** the first record of a batch missed its next write, which was listed as a conflict.
- **Cause:** the replay had its own approximation of preconditions, which gave every record of a batch the batch's last position.
- **Fix:** the record store's evaluator decides, on the branch's log as the origins describe it. See [salvage-origins.md](../salvage-origins.md), which also has the cost.
- **Test:** `a_precondition_is_met_by_a_version_inside_a_batch_or_by_own_writes`.

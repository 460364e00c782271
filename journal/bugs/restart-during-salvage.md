# A restart during a salvage turned the newer writes into conflicts

- **Found by** a model tester, with the case `restart_during_salvage`.
- **Symptom:** after a restart between the stripes and the batches, a record kept its sealed value.
- **Cause:** the restart lost the list of salvaged writes, so they counted as rivals.
- **Fix:** the origins are in the log, ahead of their writes. See [salvage-origins.md](../salvage-origins.md), which also has the cost.
- **Test:** `stripes_batches_and_outboxes_may_return_in_any_order`.

# Salvage hid open conflicts and reopened resolved ones

- **Found by** a model tester, with the case `salvaged_conflicts`.
- **Symptom:** after a fork, an `overwrote` write was `applied`, and a resolved conflict was listed again.
- **Cause:** the replay dropped each write's version read, and each resolution that named a position above the fork.
- **Fix:** a salvaged write keeps the outcome `overwrote`, and a correction resolves the entry that has the resolved origin. See [salvage-origins.md](../salvage-origins.md), which also has the cost.
- **Test:** `conflicts_stay_open_or_resolved`.

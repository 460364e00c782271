# A salvaged attachment was a conflict if an earlier one was hidden

- **Found by** a model tester, with the case `salvaged_attachment_conflict`.
- **Symptom:** the record had no photo, or the replaced one.
- **Cause:** the guard took its version from a read, which hides the descriptor of a deleted record or an erased upload.
- **Fix:** the version of a descriptor comes from its history. See [salvage-origins.md](../salvage-origins.md), which also has the cost.
- **Test:** `an_attachment_replaces_one_that_is_hidden`.

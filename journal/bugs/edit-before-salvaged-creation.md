# An edit stayed a conflict if it arrived before its salvaged creation

- **Found by** a model. It was a documented limit of 0.3.0.
- **Symptom:** an outbox's increment found no record, and had no effect after the creation was salvaged.
- **Cause:** an outcome in the log never changes.
- **Fix:** a correction applies the edit and resolves its conflict. The log lacks the edit's precondition, so unless the branch has
  the edit too, this needs a single change and no edit of another device since the creation. See [salvage-origins.md](../salvage-origins.md), which also has the cost.
- **Test:** `an_edit_that_precedes_its_salvaged_creation_is_applied_once_unless_its_author_may_have_missed_a_write`.

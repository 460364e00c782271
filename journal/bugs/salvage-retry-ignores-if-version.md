# A salvage applied a rejected edit without its precondition

- **Found by** a model tester, with the case `salvage_retry_ignores_if_version`.
- **Symptom:** a `patch` with the version of an earlier patient in that bed was rejected. After a salvage, the next patient had its dose.
- **Cause:** an entry has no precondition, and the retry of an edit that preceded its record's creation assumed that it had held.
- **Fix:** after a forced recovery, the server logs the ids of the single edits that fail without a precondition, and only those are retried. A
  `patch` is retried only if its author created the record.
- **Rejected:** requiring that the record has no earlier lifetime. An increment that is sent twice with one `if_version` would still count twice.
  Listing the conditional edits instead would be wrong after a crash between the edit and its list.
- **Tests:** `an_edit_stays_a_conflict_if_it_had_a_precondition_or_replaces_a_value_of_another_device` and
  `only_a_failed_single_edit_without_a_precondition_is_listed`.
- **Cost:** one small write for up to ten failed edits on such a site. An edit whose list is lost with its server stays a conflict.

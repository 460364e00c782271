# A spare before 0.4 listed the server's records about backlogs

Case `old_spare_lists_backlog_records`, found by a model tester. It was a regression of [the logged backlogs](backlog-of-0-2-restores-erased-record.md).

- **Symptom.** Apps got entries of `_salvage_origins` among the changes, and 0.3.0 refused to import its own export of the history.
- **Cause.** Those releases omit only the chunks of attachments from changes.
- **Fix.** Only the write id matters, so the entry is now the deletion of a chunk that never existed.
- **Test.** `upgrades/old_spare_lists_backlog_records.py`.
- **Cost.** An export of the whole history has those deletions. They change no record.

# An export of a directory of 0.1.0 silently lacked the newest writes

Case `export_ignores_damaged_write_ahead_log`, a documented limit that a model developer had recorded.

- **Symptom.** After one flipped bit in `log.sqlite-wal`, `export --offline` exited 0 without the later batches.
- **Cause.** SQLite takes damage for an interrupted commit, and such a directory has no high-water mark.
- **Fix.** Without a mark, the export verifies the frames itself. It also refuses a really interrupted commit, which `--allow-incomplete` exports.
- **Test.** `an_offline_export_notices_damage_to_the_write_ahead_log_of_a_directory_without_a_mark`.

A truncated or deleted file leaves the same bytes as an earlier state, and 0.1.0 recorded nothing else, so no reader can notice that.

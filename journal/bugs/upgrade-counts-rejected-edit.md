# After an upgrade, a rejected write counted as an own edit

- **Found by:** a model tester, in the fix for cached rows of 0.3.0. No release had it.
- **Symptom:** two successive patches with one `if_version` were both applied.
- **Cause:** the row's `edit_position` came from the last receipt, whatever its outcome.
- **Fix:** only a write that took effect counts.
- **Test:** `upgrades/upgrade_counts_rejected_edit.py`.

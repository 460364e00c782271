# An edited CSV export was refused

- **Found by:** a model tester, in the fix for respelled codes. No release had it.
- **Symptom:** changing `007` to `12`, or the text `10.50` to `9.75`, made `--update-columns` refuse the file.
- **Cause:** any number that was shorter than its pattern in `_text` counted as a spreadsheet's spelling.
- **Failed fix:** comparing the number only with the site's record, if that exists. A tester then imported `7` for `007` after a device had
  changed the member, and one such row aborted `--skip-bad-rows`. It is reverted, because a refusal is safer than a wrong value.
- **Open:** `known_issues/edited_export_refused.py`.

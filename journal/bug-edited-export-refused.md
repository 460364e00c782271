# An edited CSV export was refused

- **Found by:** a model tester, in the fix for respelled codes. No release had it.
- **Symptom:** changing `007` to `12`, or the text `10.50` to `9.75`, made `--update-columns` refuse the file.
- **Cause:** any number that was shorter than its pattern in `_text` counted as a spreadsheet's spelling.
- **Fix:** the pattern decides only if the site lacks the record. Otherwise the number is compared with the site's value.
- **Test:** `a_shorter_code_in_an_export_is_an_edit_only_if_the_site_has_another_number`.

# An edited CSV export was refused

- **Found by:** a model tester, in the fix for respelled codes. No release had it.
- **Symptom:** changing `007` to `12`, or the text `10.50` to `9.75`, made `--update-columns` refuse the file.
- **Cause:** any number that was shorter than its pattern in `_text` counted as a spreadsheet's spelling.
- **Failed fix:** comparing the number only with the site's record, if that exists. A tester then imported `7` for `007` after a device had
  changed the member, and one such row aborted `--skip-bad-rows`. It is reverted, because a refusal is safer than a wrong value.
- **Fix:** the export also states the pattern that the code has as a number, as in `code>#`, and only a number of that pattern is refused. `8` for `007` stays ambiguous.
- **Rejected:** a checksum of the number. It would reveal a short code after a user has deleted its column.
- **Test:** `an_edited_code_of_an_export_is_imported_and_a_respelled_one_is_refused`.

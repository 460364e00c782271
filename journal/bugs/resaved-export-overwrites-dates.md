# An export that a spreadsheet has saved overwrites dates

Case `resaved_export_overwrites_dates`. Found by the model tester of the operator's tools.

- **Symptom.** `1/31/26` and `2/1/2026 10:05` replaced the site's values. With `--serial-dates`, `1985.0` became a day of 1905.
- **Cause.** Only the dates that the import converts counted as respelled, and only an integer as a year.
- **Fix.** In a resaved export, any date with the year last is refused. A year may have a zero fraction.
- **Test.** `a_resaved_export_with_a_short_year_or_a_time_is_refused`, `a_year_is_no_serial_date`.
- **Open.** A file that is saved with commas and line feeds looks like an untouched export, in which `1.23457E+17` is a valid number.

# `--serial-dates` turns a year into a date of 1905

Case `serial_dates_convert_birth_year`. Found by a model tester of the operator's tools.

- **Symptom.** The birth year 1985 became 1905-06-07.
- **Cause.** Every number from 61 counted as a serial date.
- **Fix.** A number from 1900 to 2099 is a bad row.
- **Test.** `a_year_is_no_serial_date`.

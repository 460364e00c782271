# Serial dates are imported as numbers

Case `serial_dates_import_as_numbers`. Found by a model developer, with respelled variants of sample files.

- **Symptom.** A date whose cell had lost its format was saved as `46053`, and arrived as that number.
- **Cause.** Type inference knew only dates that are written as text.
- **Fix.** The import asks for `--serial-dates` or `--no-serial-dates` if the column's name suggests dates, if other cells are dates, or if all values fall in 2000 to 2039 and two are not round. Older dates under a name that says nothing have the same bytes as quantities, and stay numbers.
- **Test.** `serial_dates_are_never_taken_for_numbers_without_an_option`.

Converting without a question was rejected: a workbook with the 1904 date system would be wrong by four years.

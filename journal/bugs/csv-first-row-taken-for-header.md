# The first row is taken for the header

Case `csv_first_row_taken_for_header`. Found by a model tester of the clients.

- **Symptom.** A stock sheet lost its first row.
- **Cause.** A header with dates looked like a title.
- **Fix.** The import asks for `--header-line`.
- **Test.** `a_header_with_dates_is_not_taken_for_a_title`.

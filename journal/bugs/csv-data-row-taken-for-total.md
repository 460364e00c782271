# A data row is taken for a total

Case `csv_data_row_taken_for_total`. Found by a model tester of the import.

- **Symptom.** The district Jumla and the supplier Total were bad rows, and no option imported them.
- **Cause.** The fix of `csv_totals_row` went by the label alone, anywhere in the file.
- **Fix.** Within a file, a label that is also a name needs the sum of a column, or a note below it. `--no-totals` settles the rest.
- **Test.** `a_name_that_resembles_a_total_is_data`.

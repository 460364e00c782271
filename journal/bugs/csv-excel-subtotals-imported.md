# The totals of groups become records

Case `csv_excel_subtotals_imported`. Found by the model tester of the operator's tools.

- **Symptom.** Rows such as "North Total" were imported, so every quantity counted twice.
- **Cause.** Only a whole label was compared with the list.
- **Fix.** A label that starts or ends with such a word counts if the row has its column's sum. After one total, a blank cell suffices. So does the row count of `psql`.
- **Test.** `the_total_of_a_group_is_a_bad_row`.

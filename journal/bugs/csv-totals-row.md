# Rows of totals become records

Case `csv_totals_row`. Found by the model tester of records and imports.

- **Symptom.** `Total général` was imported.
- **Cause.** Only few labels were recognized.
- **Fix.** `footer.rs` knows more labels and languages. An unknown label still becomes a record.
- **Test.** `a_row_of_totals_is_bad_in_any_language`.

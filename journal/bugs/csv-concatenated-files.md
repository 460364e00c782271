# Concatenated CSV files turn numbers into text

Case `csv_concatenated_files`. Found by the model tester of records and imports.

- **Symptom.** A repeated header became a row.
- **Cause.** A byte-order mark or a title hid the repetition.
- **Fix.** Both are recognized before a repeated header.
- **Test.** `concatenated_tables_give_the_records_of_one`.

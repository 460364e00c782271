# An export that a spreadsheet has saved is retyped

Case `csv_export_saved_by_spreadsheet`. Found by the model tester of records and imports.

- **Symptom.** `FALSE` and dates became text, and a rounded id created a record.
- **Cause.** The file was read in the export's exact spelling.
- **Fix.** Respelled values are refused if the separator or the line ends show that another program has saved the file.
- **Test.** `an_export_that_a_spreadsheet_has_respelled_is_refused`.

# A later CSV header with few known names is imported as data

Case `csv_later_header_imported_as_data`. Found by the model tester of the operator's tools.

- **Symptom.** In two joined tables, the second header became a record, and a weight was saved as an age.
- **Cause.** A header needed the first column's name, in ASCII case, and a majority of known names.
- **Fix.** A row also counts if it repeats the name of an id column, or has only known names in other columns. Letter case follows Unicode.
- **Test.** `a_later_header_with_few_of_the_first_names_is_refused`.
- **Rejected.** Any two cells that equal their column's name: forms save checked boxes that way. A second table that shares no name cannot be told from data.

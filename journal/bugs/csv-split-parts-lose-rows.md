# The parts of a split CSV file lose rows

Case `csv_split_parts_lose_rows`. Found by the model tester of the operator's tools.

- **Symptom.** With `--generate-ids`, the first row of each later part became its header.
- **Cause.** Each file was opened alone, and a row of text can pass for a header.
- **Fix.** The parts of one name must have the same header.
- **Test.** `a_part_of_a_table_without_its_header_is_refused`.

# A CSV cell loses a leading U+FEFF

Case `csv_export_loses_leading_feff`. Found by a model tester of the import.

- **Symptom.** An exported id came back as another id.
- **Cause.** The fix of `csv_concatenated_files` removed a byte-order mark from the start of every cell.
- **Fix.** It is removed only at the start of a row.
- **Test.** `a_byte_order_mark_is_data_except_at_the_start_of_a_row`.

# `--update-columns` merges values

Case `update_columns_merges_values`. Found by the model tester of records and imports.

- **Symptom.** Null members were deleted, and objects were merged.
- **Cause.** The update was a merge patch.
- **Fix.** An updated column gets exactly the file's value.
- **Test.** `an_updated_column_gets_exactly_the_value_of_the_file`.

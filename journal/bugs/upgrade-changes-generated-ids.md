# An upgrade changed the generated ids of rows with full-width marks

Case `upgrade_changes_generated_ids`. Found by a model tester. No release has the bug.

- **Symptom.** A file that 0.3.0 had imported with `--generate-ids` got a second record for each row with a cell such as `１２．５`.
- **Cause.** The function that learned to convert these marks in numbers and dates also fed the hash of the row.
- **Fix.** The hash leaves the marks alone, as in 0.3.0. A comparison with that release's source showed no other change to the hash.
- **Test.** `rows_with_full_width_marks_keep_the_generated_ids_of_release_0_3`, with ids from the program of 0.3.0.

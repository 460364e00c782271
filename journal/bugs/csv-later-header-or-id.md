# A later header is imported, and an id is taken for one

Cases `csv_later_header_imported_as_data` and `csv_id_cell_is_refused_as_header`. Found by model testers.

- **Symptom.** `ID,item,quantity` under `id,name,age` became a record, while `ID,Indonesia` under `ID,name` needed `--header-line`. With `--skip-bad-rows`, a suspected header was dropped and its table imported under the wrong names.
- **Cause.** The exact spelling of one cell decided.
- **Fix.** The id's name in any spelling is data only if it has the form of the id above it, and its row has neither a common column name nor a word above a number. A row of mostly common names above a number is suspected too. A suspected header stops the import.
- **Tests.** `a_later_header_that_shares_only_its_id_in_another_letter_case_is_refused`, `an_id_that_spells_the_name_of_its_column_is_data`, `the_header_of_another_table_is_not_skipped_as_a_bad_row`.
- **Limit.** A header of unknown words is covered by [import-guesses.md](../import-guesses.md).

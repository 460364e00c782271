# A later header is imported, and an id is taken for one

Cases `csv_later_header_imported_as_data` and `csv_id_cell_is_refused_as_header`. Found by model testers.

- **Symptom.** `ID,item,quantity` under `id,name,age` became a record, while `ID,Indonesia` under `ID,name` needed `--header-line`. With `--skip-bad-rows`, a suspected header was dropped and its table imported under the wrong names.
- **Cause.** The exact spelling of one cell decided.
- **Fix.** The id's name in any spelling is data only if it has the form of the id above it, and its row has neither a common column name nor a word above a number. A row of mostly common names above a number is suspected too. A suspected header stops the import.
- **Tests.** `a_later_header_that_shares_only_its_id_in_another_letter_case_is_refused`, `an_id_that_spells_the_name_of_its_column_is_data`, `the_header_of_another_table_is_not_skipped_as_a_bad_row`.
- **Limit.** A header of unknown words, such as `sku,litres`, has the form of the data row `gauze,ordered`, and is imported.

## Why that limit stays open

`id,age / 1,30 / 2,41 / sku,litres / 3,70` is two tables, and `id,titre / 1,30 / 2,41 / control,negative / 3,70` is one. Their
cells have the same kinds, letter case and positions. Only the meaning of the words differs, and one row can have either
meaning: `code,unknown`, or `lot,expired`. Each rule on the bytes therefore misreads one file or refuses a valid one.

| Rule, by reasoning | A valid file that it refuses |
|---|---|
| A row without a value among rows of numbers | A laboratory's `control,negative` |
| A word in a column that has only numbers otherwise | `gauze,ordered` in a stock list |
| More common names | Data that has those words; no list covers every language |

Earlier rules of this kind [refused valid files](bug-csv-header-rules-regress.md). No cell is lost: the row is imported as
text, and so is its column. `a_later_header_of_unknown_words_is_refused` and `a_row_of_words_among_numbers_is_data` hold the two files.

# Data is taken for a header or a total

Cases `csv_checked_boxes_row_is_dropped`, `csv_id_cell_is_refused_as_header` and `csv_name_with_sum_word_is_a_total`. Found by a model tester who tried to break the
fixes for later headers and totals, which caused them.

| Symptom | Fix |
|---|---|
| A row of checked boxes was skipped as a repeated header | Only a row with every name is skipped |
| `ID,Indonesia` stopped the import, and no option helped | One name counts only in the first column and in the header's letter case, and `--header-line` settles it |
| "Total protein" was a total if one number equalled its column's sum | Every number must |

**Test.** `data_that_resembles_a_header_or_a_total_is_kept`.

The first version of this fix let a zero match a sum of zero, and took a checked box "National ID" for an id column
(`csv_good_rows_refused_after_second_fix`). The same test covers both. `ID,item,quantity` below the header `id` cannot be told from `ID,Indonesia`,
so that case of the earlier test is now an expected failure.

# The rules for parts and later headers lost rows, and refused an export

A model tester found these by trying to break daae64b, which caused all three. No release has them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A headerless part lost its first row | One cell that spelled a column's name, or a trailing separator, passed for a header | Most names must be shared, or one must stand above numbers. Unnamed columns do not count | `a_part_of_a_table_without_its_header_is_refused` |
| A second table got the first one's names | Its id's name passed for a code like `ID` | Only `id` can be a code, and not in a row that is capitalized like the header | `a_later_header_that_is_spelled_like_the_first_is_refused` |
| An export with the id `id` was refused | The rule also ran on exports | It skips them | `an_export_keeps_a_record_whose_id_is_id` |

`ID,Indonesia` under `ID,Name` cannot be told from a header, and needs `--header-line 1`.

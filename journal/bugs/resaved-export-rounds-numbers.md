# A resaved export overwrites long numbers and dates

Case `resaved_export_overwrites_dates`. Found by a model tester. Generated variants of a sample file showed serial dates and grouped thousands.

- **Symptom.** In a file with commas and line feeds, `1.23457E+17` and `1/31/26` were imported with exit code 0.
- **Cause.** A clean export can have the same cells.
- **Fix.** An export lists its own cells that look rounded in `_text`, and the import refuses others. A row that would replace a record is compared with it, and refused if it has a spreadsheet's spelling in place of a date, code, number or boolean.
- **Tests.** `an_export_that_is_resaved_with_line_feeds_keeps_its_long_numbers`, `an_export_that_is_resaved_with_line_feeds_overwrites_no_date`, `tells_a_respelled_value_from_an_edited_one`.
- **Cost.** An export of 0.3.0 with a number such as `6.022E+23` needs `--text`, and so does an undo from CSV that turns a date back into such text.
- **Limit.** A new record still gets `1/31/26`, because the file equals a clean export of that text. New exports [state their patterns](resaved-export-creates-respelled-record.md).

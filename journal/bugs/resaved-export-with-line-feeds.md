# A respelled export with line feeds is accepted

Case `resaved_export_with_line_feeds`. Found by a model tester of the operator's tools.

- **Symptom.** A rounded id created a record, and `false` became text.
- **Cause.** Only another separator or line end showed that a spreadsheet had saved the file.
- **Fix.** A rounded id is always refused, and so are `TRUE` and `FALSE` unless the export lists them as text. An export of 0.3.0 with such a text now needs `--text`. Dates that a spreadsheet respells in such a file still cannot be told from text.
- **Test.** `a_spreadsheets_spelling_in_an_export_needs_the_text_column`.

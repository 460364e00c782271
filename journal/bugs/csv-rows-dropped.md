# CSV rows are dropped silently

Case `csv_rows_dropped`. Found by the model tester of records and imports.

- **Symptom.** Mixed line ends or an unclosed quotation mark joined rows.
- **Cause.** One line feed anywhere selected the terminator, and the parser accepts malformed quotes.
- **Fix.** The most frequent line end outside of quotes ends rows. Other line ends and malformed quotes are refused with their line.
- **Test.** `mixed_line_ends_and_unclosed_quotes_drop_no_row`.

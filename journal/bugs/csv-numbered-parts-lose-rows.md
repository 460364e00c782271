# Parts named `NAME.001.csv` lose rows

Case `csv_parts_with_number_before_extension_lose_rows`. Found by a model tester.

- **Symptom.** With `--generate-ids`, the first row of a later part became its header. Conversely, `stock.csv.2026` was refused for having one more column than `stock.csv.2025`.
- **Cause.** The check went by one pattern of names, and required equal headers.
- **Fix.** A table without ids is refused if it shares no name with the earlier ones of its collection, and is not wider. So is one whose collection differs only by a suffix of `split`, unless its header is evident.
- **Tests.** `a_part_of_a_table_without_its_header_is_refused`, `numbered_tables_with_headers_of_their_own_are_imported`.
- **Cost.** Two unrelated tables for one collection may need two commands. A part of text that is imported alone cannot be told from a table.

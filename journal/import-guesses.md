# The import refuses where it guessed

**Problem.** Three inputs gave a wrong result with exit code 0. Each had been left open because any rule also refuses a valid file.
The decision is that a refusal which names its option costs less than a wrong record.

| Input | Options | Chosen, and its cost |
|---|---|---|
| `1,234.50` in an export that a spreadsheet saved with commas and line feeds | Infer a resave from more signs of the file: the previous design, with the separator and CRLF as signs. Ask the site for the old value: a new record has none. Let the export vouch for such texts | The export vouches, with the pattern only, so that a deleted column leaves no value in `_text`. An earlier export with such a text now needs `--text` |
| A second table whose header has unknown words | Longer word lists: no list covers every language. Refuse every word in a column of numbers: refuses `P10,negative` | Refuse a row of only names at which a column changes its kind, unless a cell continues the one above (`P9`, `P10`), is a placeholder, or the row is the last. `control,negative` now needs `--header-line` |
| A gap in a history that ends with over 1,000 deletions | A count of records: an export with removed rows would hide the gap. Digests of NDJSON records: would refuse every edited export | The header lists all deletions, in lines of 1,000. About 60 bytes for each, until the collection has a newer record |

A second table of only text is refused if an empty row precedes it, unless its first two rows repeat a text of their column, or its first row has the capitals or
digits of the row above and the header does not. Refusing every empty row in such a table would have hit most hand-made lists. Without an empty row, its bytes
are those of a valid single table, and it is read as one.

A currency in letters (`12 KES`) and a translated boolean (`WAHR`) are refused by lists: the codes and symbols of ISO 4217, and the words of 14 languages.
Taking any word beside a number for a unit would refuse `2.5 mg`.

# A resaved export created records with respelled ids and dates

Case `respelled_id_duplicates_record`. Found by a model tester.

- **Symptom.** After a spreadsheet had saved a CSV export, the id `7` created a record beside `007`, and a new record got `1/31/26` for `1926-01-31`.
- **Cause.** A cell was compared only with the record that its row replaces.
- **Fix.** An export lists the pattern of each date and code in `_text`, as `born=####-##-##`, and the import refuses a spreadsheet's spelling in such a cell. For exports without patterns, a new id is compared with the site's ids that the files lack.
- **Tests.** `an_export_that_is_resaved_with_line_feeds_creates_no_respelled_date`, `a_respelled_id_of_an_export_creates_no_second_record`.
- **Rejected.** Refusing every unlisted `1/31/26`, which refuses clean exports of 0.3.0. Repeating the value in `_text`, which keeps a date of birth after a user has deleted its column.
- **Cost.** Most exports have the column `_text`; earlier releases ignore the patterns. Updating from an export with new numeric ids lists the collection once, and a deliberate `7` beside an omitted `007` needs `--text _id`.
- **Open, because no fix is possible.** An export of 0.3.0 that is saved with commas and line feeds can equal, byte for byte, the clean export of the text `1/31/26`. A site without the record has nothing to compare it with. See `a_resaved_export_of_release_0_3_creates_no_respelled_date`.

# An import missed a gap after a CSV or empty export

Case `gap_after_csv_export`. Found by a model that read the code, and reproduced on real processes.

- **Symptom.** The writes between an export of records and a later part of the history were missing, with exit code 0.
- **Cause.** Gaps were found by positions, and these exports have none.
- **Fix.** A part's header has a 32-bit digest of each collection's records before it, which the import compares with the CSV rows. It names the records that were erased since, which neither side counts. A matching digest also admits a `put` or `delete` of those rows, which was refused as another site's.
- **Test.** `every_gap_that_changes_the_records_of_a_csv_or_empty_export_is_refused`.
- **Rejected.** A column of versions: existing exports lack it, and 0.3.0 would import it as a member. Hashes of only the last records written: a gap that ends with unchanged values would pass.
- **Cost.** The export of an NDJSON part reads all records of its collections: 0.8 to 1.2 s instead of 0.1 s for 37,000 records, in three alternating runs of a development build on a busy machine. An edited CSV export before a part cannot be told from a gap, and is refused.
- **Limit.** The digest omits attachments and index definitions, as a CSV export does.

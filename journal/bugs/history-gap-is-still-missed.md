# Two kinds of gap in a history pass

Case `history_gap_is_still_missed`. Found by a model tester.

- **Symptom.** A deleted record stayed if the missing part followed an export of records, or edited a collection that the next part does not write.
- **Cause.** Only a write could name a predecessor, and an export of records states no position.
- **Fix.** A part's header has a predecessor for each collection. It also has what an export of the records would show: its highest version, and the later deletions. A write names its record's last one even if that is a deletion or erased, so an export followed by the erasure of one of its records is no longer refused.
- **Tests.** `every_gap_after_records_or_in_one_of_several_collections_is_refused`, `a_history_continues_an_export_of_a_record_that_it_erases`.
- **Rejected.** A position in the export of records: existing exports lack it, and equal records would give different files. A digest of the records: each part would scan the site, and an erasure would change it.
- **Limit.** The header has 1,000 deletions. After an export of records, a gap is missed if it leaves no record written, and ends with the deletion of 1,000 records that it created.

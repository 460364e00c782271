# An import misses a gap between the parts of a history

Case `history_gap_keeps_deleted_record`. Found by the model tester of the operator's tools.

- **Symptom.** Without its middle part, a history was imported with exit code 0, a deleted record and an outdated total.
- **Cause.** A part named only the earlier versions of the records that it edits.
- **Fix.** The first imported write of a part names the last one before it, of the site or of the exported collection. The import refuses it if the earlier files end below that position.
- **Test.** `a_missing_part_is_refused_although_no_later_part_edits_its_records`.
- **Cost.** The import of 0.3.0 reads that one line as a plain record, so a part needs 0.4. A whole history has no such line. Parts that 0.3.0 exported name no predecessor, and their gaps cannot be known.
- **Rejected.** A line of its own breaks programs that read each line as a write. Consecutive positions prove nothing in the export of one collection, and would refuse good files.
- **Open.** A part names no predecessor for a collection in which it has no write, and an export of records states no position (`history_gap_is_still_missed`).

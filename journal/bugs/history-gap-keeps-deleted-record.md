# An import misses a gap between the parts of a history

Case `history_gap_keeps_deleted_record`. Found by the model tester of the operator's tools.

- **Symptom.** Without its middle part, a history was imported with exit code 0, a deleted record and an outdated total.
- **Cause.** A part named only the earlier versions of the records that it edits.
- **Fix.** The first imported write of a part names the last one before it, of the site or of the exported collection. The import refuses it if the earlier files end below that position.
- **Test.** `a_missing_part_is_refused_although_no_later_part_edits_its_records`.
- **Cost.** Parts that 0.3.0 exported name no predecessor, and their gaps cannot be known.
- **Replaced.** This [misled earlier releases](old-release-misreads-history-part.md) and [missed two kinds of gap](history-gap-is-still-missed.md).

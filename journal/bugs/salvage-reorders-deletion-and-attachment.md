# Salvage reordered a deletion and an attachment

- **Found by** a model tester, with the case `salvage_reorders_deletion_and_attachment`.
- **Symptom:** after the salvage of a lost stripe, a deleted patient's photo was listed.
- **Cause:** a photo was listed if its position followed the deletion, and salvage gives new positions.
- **Fix:** no order decides any more: a deleted record lists no attachment ([attachment-after-record-delete.md](attachment-after-record-delete.md)).
  A salvaged deletion that would hide a photo of this log is a conflict. See [salvage-origins.md](../salvage-origins.md), which also has the cost.
- **Test:** `a_salvaged_deletion_hides_no_attachment_of_this_log`, and the random comparison in `pallas-server/tests/salvage`.
- **The case:** it also expected a photo that was saved after its record's deletion to be listed, already before the loss. That
  contradicts the documented rule, so it was rerun with 0 for that count.
- **Not used:** corrections that delete the record again and then put the later descriptors again. The new rule made them unnecessary.

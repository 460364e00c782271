# A salvaged erasure of deleted attachments missed an upload without a progress record

- **Found by** the seeded salvage comparison, with 917000353.
- **Symptom:** the marker returned before the deletion, and the photo's bytes were never erased.
- **Cause:** the marker named the uploads that it omits by their progress records. An imported upload has none, and a lost stripe can take it.
- **Fix:** it then names their descriptors.
- **Wrong guess:** to name only descriptors. A later marker can erase those, and 4 of 1,000 seeds failed.
- **Test:** `an_imported_photo_is_erased_if_its_deletion_returns_after_its_marker`.
- **Also:** with 917000694, each first repetition of a salvage logged an empty `erased` change that a marker without deletions had removed from its batch.
  Such a change no longer counts as missing. The test is `a_repeated_salvage_logs_no_change_that_a_retained_marker_has_removed`.

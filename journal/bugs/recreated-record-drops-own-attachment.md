# An attachment that preceded its record's recreation left the cache

Case `recreated_record_drops_own_attachment`, found by a model tester. It was a regression of [the retained deletions](evicted-deletion-shows-own-attachment.md).

- **Symptom.** A phone attached a photo to a deleted record, and then put that record. After the seal, the photo was not available offline.
- **Cause.** The descriptor left the outbox before the `put`, while the deletion was still retained.
- **Fix.** The descriptor stays if a saved write has created the record again, by the check that a cached deletion already had.
- **Test.** `an_attachment_before_the_recreation_of_its_record_stays_cached`.

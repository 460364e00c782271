# Offline, a photo was served although the device had shown its record's deletion

Case `attachment_served_after_shown_deletion`, found by a model tester in the fix of
[deleted_record_attachments_offline](deleted-record-attachments-offline.md).

**Cause.** A missing record counted as deleted only if a saved copy had been in the cache.

**Fix.** An own saved write, a `delete` in a history or change page, and a subscription's update show it too. The cached descriptors then
become missing, so an eviction of the record does not bring them back. A device that reads only the 404 of a record that it never had cannot
tell, because an attachment needs no record.

**Test.** `each_way_to_learn_of_a_deletion_hides_the_attachments`.

**Follow-ups**, found by a model tester of this fix and covered by the same test. `attachment_served_after_deletion_in_conflicts`: a page of
conflicts did not record its deletions. `attachment_missing_after_shown_recreation`: the missing descriptor gave 404 after the record had returned
with an unknown value. An offline 404 now needs the record's state, or an own deletion of the attachment.

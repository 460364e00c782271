# An attachment that was saved after its record's deletion was listed and exported

Case `attachment_after_record_delete`, found by a model tester.
`erase --deleted-attachments` kept it too.

**Cause.** The server hid an attachment only if the deletion was newer than its descriptor. The device hid it in either order.

**Fix.** It is hidden whenever its record is deleted. Its age for an erasure counts from the later of the two entries.

**Test.** `an_attachment_that_is_saved_after_the_deletion_of_its_record_is_deleted_from_then_on`.

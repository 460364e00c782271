# Offline, a deleted record's attachments were served

Case `deleted_record_attachments_offline`, found by a model tester. Those of a
recreated record were 404.

**Cause.** Only the server looked at the record.

**Fix.** The cache tells a deleted record from one never written, and reads of attachments check it.

**Test.** `an_attachment_is_hidden_exactly_while_its_record_is_deleted`.

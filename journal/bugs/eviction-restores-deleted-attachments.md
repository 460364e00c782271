# An eviction brought back the attachments of a deleted record

Case `eviction_restores_deleted_attachments`, found by a model tester.

- **Symptom.** Offline, a device listed and served scans of records that it had deleted itself.
- **Cause.** Only a deletion in a server's answer removed the cached descriptors. An own deletion did not when it left the outbox, and
  nothing stopped a descriptor that entered the cache after the deletion. The record's row alone hid them, until its eviction.
- **Fix.** Both ways into the cache, an answer and the release of a write, keep one invariant: it holds no descriptor of a record that it knows as
  deleted. Such a descriptor becomes missing at the deletion's position, because the record may have returned since.
- **Tests.** `the_eviction_of_a_record_restores_no_attachment_after_an_own_deletion`, `the_eviction_of_a_record_restores_no_attachment_of_a_delayed_answer`.
- **Limit.** An own attachment that is still in the outbox is shown again if another device's deletion of its record is evicted first.
- **Cost.** The first release of a deletion builds the index of cached rows in memory, as the first list does.

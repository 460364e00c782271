# An offline deletion from before an erasure removed the photo of the new record

Case `uninformed_deletion_removes_new_photo`, found by a model tester.

- **Symptom.** An offline phone attached a photo and deleted it. The record was erased and created again with a photo. The phone's upload became `erased`, but its deletion removed the new photo.
- **Cause.** The filter found an attachment's record in the value of the change. A deletion has none, and its key has another hash of the record's id than the marker.
- **Fix.** A marker maps the digest of each record's descriptor prefix to that of the record, in `owner_digests`. Admission and salvage treat the deletion of an attachment like its upload. Earlier releases ignore the field.
- **Test.** `a_deletion_of_an_attachment_of_an_erased_record_needs_knowledge_of_the_marker`.
- **Rejected.** Naming the record in the deletion, which phones of 0.2.0 and 0.3.0 would not do. Erasing the prefix as a further key, which a salvage would have to retain together with its record.
- **Cost.** 56 bytes in a record's marker.
- **Not covered.** A marker that a server before 0.4.0 has logged lacks the field.

# A salvaged marker erased the photo of a live record

Case `salvaged_attachment_erasure`, found by the model tester of "Erasure and backups".

**Symptom.** The other branch had deleted a record and erased its attachments. The deletion became a conflict, so the record
stayed, but its photo was erased.

**Cause.** The marker took effect whatever became of the deletion that justified it.

**Fix.** A marker starts a plan of its own, so it sees the outcomes of all earlier writes, and it omits each upload that is
listed here. Chunks follow the decision for their progress key, not the marker's reason: a survey labels them with the reason
of whichever marker is newest. For an imported upload, which has no progress record, the decision costs a scan of its
collection's descriptors.

**Test.** `a_salvaged_erasure_of_deleted_attachments_keeps_a_listed_photo`.

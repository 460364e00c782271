# A failed or cancelled upload left its chunks behind

A model found it by reading, and a model tester showed it as `binding_failed_append_keeps_bytes`. After `append_bytes` of a large photo
failed, the app appended a smaller one. The saved file began with 512 KiB of the first. A cancelled `put_attachment` kept its chunks in the outbox.

**Cause.** A chunk at a stored offset counted as a repetition, whatever its bytes. And nothing aborted the upload of a dropped future.

**Fix.** An upload remembers the hashes of the chunks that its failed calls attempted, and writes a different chunk again. A guard
aborts a cancelled `put_attachment`.

**Rejected.** Always writing the chunks again: each repetition of a call would take more of a full outbox.

**Tests.** `an_upload_has_none_of_the_bytes_of_a_cancelled_append`, `a_cancelled_put_leaves_no_chunk_in_the_outbox`.

**Cost.** The replaced chunks stay in the log until the attachment is erased.

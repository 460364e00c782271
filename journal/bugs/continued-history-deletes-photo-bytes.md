# A continued history deletes the bytes of a listed photo

Found by a model that read the code, and reproduced on real processes.

- **Symptom.** A site deleted a record, erased its photo and restored the record. A copy that had the earlier history then listed the photo without its bytes.
- **Cause.** The import wrote the deletions of the chunks, but skips the erasure's marker that hides the descriptor.
- **Fix.** It deletes no chunk of an attachment that may stay listed. The copy keeps the photo until it is erased there.
- **Test.** `a_continued_history_deletes_no_bytes_of_a_listed_attachment`.
- **Rejected.** An added deletion of the descriptor: the copy's history would no longer be a prefix of the next export's.

# Two copies of a disk image overwrote each other silently

A model developer left it open in the fix of [copied directories](cloned-store-hides-conflict.md). A model tester found the same with a copied directory of 0.3.0 (case `copies_share_tag_after_upgrade`).

- **Symptom.** One copy's patch replaced the other's unread value as `applied`.
- **Cause.** An image keeps the directory's creation time, so both copies kept the store tag, which identifies an author.
- **Fix.** A producer id has the outbox index of its first write. The ranges of one store are disjoint, so an overlap proves a second store, and each epoch derives that from the log's producers. The server then marks offered writes with `is_tag_shared`, under which an author is a producer, and has the device take a new tag at its next opening. That also separates two stores whose random tags are equal.
- **Test.** `a_disk_image_of_a_store_is_another_author`, on real processes. It replaces an expected failure whose mock server had no admission.
- **Rejected.** Logging a copy under another name needs no new field, but falsifies the history's authors.
- **Cost.** An id has 4 random bytes beside its tag and index, not 7. Provenance has one more field. After a detection, a write over an unread own edit of an earlier opening is listed, and `if_version` does not disregard that edit.
- **Limit.** Writes that already wait on the server at the second copy's first offer are not marked. A snapshot of a running process's memory shares the producer too, and is not detected.

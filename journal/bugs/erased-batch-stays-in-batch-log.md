# An erased value stayed in the batch log's files

A model tester found `erased_batch_stays_in_batch_log`. An export returned it from a
prefix of the write-ahead log.

**Cause.** `DELETE` neither overwrites rows nor truncates that file.

**Fix.** `secure_delete`, and a truncating checkpoint after each deletion. Each seal writes about twice the size of its
batches in zeros. `VACUUM` writes less, but empties SQLite's cache, so it was dropped.

**Test.** `no_file_keeps_the_bytes_of_a_trimmed_batch`.

Pages that an earlier release had freed kept their bytes after the upgrade. The first deletion now runs one `VACUUM`:
`no_free_page_keeps_a_batch_that_an_earlier_release_has_trimmed`.

# Repeating an upload's last request undid a later deletion

Case `upload_retry_republishes`, found by a model tester. In
`finished_upload_grows`, a finished upload also took more bytes.

**Cause.** The progress record did not say that the upload was finished.

**Fix.** It names the final write, which a repetition returns. The check and the write share a transaction.

**Test.** `a_finished_upload_neither_grows_nor_is_published_again`.

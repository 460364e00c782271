# Requests for attachments ignored `Idempotency-Key`

Found by a model, by reading. A repeated `PUT` or `DELETE` of an attachment was a new write, so it undid a later change.

**Fix.** Both take the key. The content of a `PUT` is its name, content type and the hash of its bytes. A repetition only hashes its
body. Of two overlapping requests, the later one is aborted.

**Test.** `a_repeated_request_for_an_attachment_returns_its_first_write`.

A model tester then found two holes. A repeated `DELETE` still discarded an upload in progress (`a_repeated_deletion_supersedes_no_upload`).
And a repeated `PUT` needed space on the site (case `device_repeated_photo_gets_storage_full`).

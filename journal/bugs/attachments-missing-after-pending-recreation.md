# Online, a record that the app had just put again had no attachments

Case `attachments_missing_after_pending_recreation`, found by a model tester. The list was empty and `complete`, and a download was 404.

**Cause.** The server hides them until the `put` is saved, and only local downloads allowed for that.

**Fix.** Such a read waits up to 0.5 s for the receipt. Without it, a list is incomplete and a download fails with 503.

**Test.** `the_attachments_of_a_record_are_never_missing_after_it_is_put_again`.

# A pending put after another device's deletion listed no attachments

Case `pending_recreation_lists_no_attachments`, found by a model tester. The list was empty and `complete`.

- **Cause.** [The earlier fix](attachments-missing-after-pending-recreation.md) waited for the `put` only if the device knew of the deletion.
- **Fix.** After a server's answer under any pending `put`, the device asks whether the record existed at that position, or has never been
  written. If neither holds, it waits up to 0.5 s for the receipt and reads again. Without a receipt, a list is incomplete and a download fails with 503.
- **Rejected.** Waiting for every pending `put`: behind a large upload, each list of a new record would be slow and incomplete.
- **Tests.** `the_attachments_of_a_record_are_never_missing_after_it_is_put_again`, `a_put_may_restore_attachments_until_it_is_saved_or_followed_by_a_deletion`.
- **Cost.** One or two more round trips for such a read.

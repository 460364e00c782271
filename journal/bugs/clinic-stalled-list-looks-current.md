# The clinic example showed a stalled subscription as current

- **Found by** a model tester, as a lead.
- **Symptom.** A subscription that is `complete` and reports `storage_full` has older records. Its list had no note.
- **Cause.** `listRecords` ignored `failure`.
- **Fix.** The list says that it may be out of date, and why.
- **Test.** `the_lists_of_stalled_subscriptions_are_marked_as_out_of_date`. It injects the failure into the page.

# The damaged file of a deferred attachment is never repaired

Case `deferred_attachment_file_not_repaired`. Found by the model tester of the core.

- **Symptom.** After the loss of one file under `records/`, a photo answered `restoring` until a restart, and exports and drills failed.
- **Cause.** A value that was deferred when its segment was installed reported any damage as a stripe that is yet to arrive.
- **Fix.** The store first computes the file from the local stripe, as for other damage. If that is missing too, a read requests it, and the next read computes the file.
- **Test.** `the_lost_file_of_an_attachment_that_was_deferred_is_computed_again`.

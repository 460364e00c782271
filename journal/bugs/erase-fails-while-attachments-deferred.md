# An erasure fails while attachments are deferred

Case `erase_fails_while_attachments_deferred`. Found by the model tester of the core.

- **Symptom.** On a spare with `--defer-attachments`, `pallas erase` failed until the record's photos had arrived, and so did the survey of an unfinished erasure.
- **Cause.** Plans and surveys read each chunk, only for its size.
- **Fix.** They run on a view in which a deferred chunk reads as zeros of its recorded size.
- **Test.** `a_record_is_erased_while_its_attachment_is_deferred`.

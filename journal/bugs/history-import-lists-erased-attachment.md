# An imported history lists a photo without bytes

Case `history_import_lists_erased_attachment`. Found by a model tester of the operator's tools.

- **Symptom.** The photo was listed after its record was restored, and its download was 404.
- **Cause.** The check for chunks skipped the attachments of deleted records, and counted an erased chunk's deletion as the chunk.
- **Fix.** Both are checked, and such an attachment is skipped and listed.
- **Test.** `a_history_publishes_no_attachment_whose_bytes_were_erased`.

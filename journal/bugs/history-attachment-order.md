# A history's attachments are out of order

Case `history_attachment_order`. Found by the model tester of records and imports.

- **Symptom.** A deleted patient's photo returned after an import.
- **Cause.** Attachments were exported after the records.
- **Fix.** A history is exported in commit order, attachments included.
- **Test.** `a_history_has_its_attachments_in_commit_order`.

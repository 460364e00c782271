# A history does not continue an export whose photo it replaces

Case `history_refused_after_export_with_photo`. Found by a model tester of the operator's tools.

- **Symptom.** The import of both files was refused.
- **Cause.** In the history of a collection, only records had the version that their first write follows.
- **Fix.** Attachments have it too.
- **Test.** `a_history_continues_the_attachments_of_an_export_of_records`.

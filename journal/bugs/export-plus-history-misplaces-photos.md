# An export and the later history lose one photo and show another

Case `export_plus_history_misplaces_photos`. Found by a model tester.

- **Symptom.** A record that was restored after the export lacked its photo, a late photo of a deleted record was listed, and an upload that spanned the export was refused.
- **Cause.** An export of records omits deleted records, their attachments and unfinished uploads, on which later writes depend.
- **Fix.** A part has those earlier writes as `dependency` lines. The import uses one only if neither an earlier file nor the site has its key.
- **Tests.** `an_export_at_any_position_and_the_later_history_give_the_attachments_of_the_site`. `a_deletion_before_a_part_overwrites_no_record` guards the fix itself.
- **Rejected.** Deleted attachments in the export of records, which promises to have none.
- **Cost.** The export of a part makes one more query for each record that the part creates.

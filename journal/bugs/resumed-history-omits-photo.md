# A resumed history omitted the photos of an edited record

Case `resumed_history_omits_photo`. Found by a model that read the code, and reproduced on real processes.

- **Symptom.** If a device edited an imported record before the import resumed, a photo whose upload had not begun was listed as kept and never imported. Nor was the later version of a photo.
- **Cause.** A resumed run recognizes its own uploads by their progress records, which a history committed only in their turn.
- **Fix.** A chunk also takes the first progress record of each later attachment of the records so far. An upload without one, as 0.3.0 imported them, gets one.
- **Test.** `a_resumed_history_has_the_later_attachments_of_an_edited_record_and_admits_no_other`.
- **Rejected.** Going by the record's history alone. An interrupted long history and a finished short one leave the same record, so any later export would add attachments to an edited record.
- **Cost.** In an import of several chunks, those progress records are ahead of their exported order.

# An edit during an interruption keeps a photo out

Found by a model that read the code, and reproduced on real processes.

- **Symptom.** If a device edited an imported record before the import resumed, its photo was listed as kept and never imported.
- **Cause.** The edited record counted as another one, whose attachments an import leaves alone.
- **Fix.** The progress record of each upload is committed with its record. A later run completes such an upload if the record's history has the imported rows and no deletion since.
- **Test.** `an_edit_during_an_interruption_loses_no_attachment_and_admits_no_other`.
- **Rejected.** Going by the record's history alone would let any later export add attachments to an edited record.
- **Histories** needed [a fix of their own](resumed-history-omits-photo.md).

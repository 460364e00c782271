# An imported history made today's photo look deleted long ago

Case `history_import_ages_fresh_photo`, found by a model tester.

- **Symptom.** `import --overwrite` of a history from 100 days ago replaced today's photo, and `erase --deleted-attachments --older-than 90d` then destroyed it.
- **Cause.** The next writes of two other devices date a removal. An imported history keeps its authors and times, so it confirmed its own age.
- **Fix.** The producer id of an import is recognisable, and its writes are no clock. An import before 0.4.0 has random ids, so one producer also counts only once.
- **Test.** `an_imported_deletion_is_as_old_as_its_import`.
- **Rejected.** Taking the later of the removal's and the descriptor's time. That still erases a photo which was saved 95 days ago and replaced today.
- **Cost.** The deleted attachments of an imported history start to age at the import. An erasure by age reads the headers of such an import once.
- **Not covered.** An import by an earlier release can confirm a removal with the writes of two later chunks.

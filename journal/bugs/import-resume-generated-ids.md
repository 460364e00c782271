# A resumed import omits rows

Case `import_resume_generated_ids`. Found by the model tester of records and imports.

- **Symptom.** With generated ids, a second run left records missing.
- **Cause.** The rows that the first run had committed were taken for those of an earlier edition of another file.
- **Fix.** A resumed run gives each row the id that an uninterrupted one would.
- **Test.** `generated_ids_of_several_files_resume`, which stops after every chunk.

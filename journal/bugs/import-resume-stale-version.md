# A resumed import leaves an earlier version

Case `import_resume_stale_version`. Found by the model tester of records and imports.

- **Symptom.** A record with several rows kept an earlier one.
- **Cause.** The comparison did not recognize a state that the import's own earlier chunks had produced.
- **Fix.** `resumption.rs` recognizes those states, and the import continues from them.
- **Test.** `repeated_ids_resume_with_every_option` and `a_history_resumes_with_every_option`.

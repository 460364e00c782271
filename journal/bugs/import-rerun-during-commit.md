# A prompt rerun of an import skips rows

Case `import_rerun_during_commit`. Found by a model tester of the operator's tools.

- **Symptom.** Records stayed at an earlier row, with exit code 0.
- **Cause.** The server finished the killed run's commit after the rerun had read its start position, so those rows looked like edits of devices.
- **Fix.** An import opens and commits an empty bulk load before it compares, and waits while another is open. Fingerprints cannot tell such rows from a record's older writes.
- **Test.** `a_repeated_import_waits_for_the_last_commit_of_the_interrupted_one`.

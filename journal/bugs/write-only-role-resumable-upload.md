# A write-only role cannot upload in parts

Case `write_only_role_resumable_upload`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** Every part got 403.
- **Cause.** The upload's progress was read as an ordinary record.
- **Fix.** A role that may write the collection may get a progress record by its key, which contains the upload's random id. Lists, histories and feeds still omit it.
- **Test.** `a_role_that_only_writes_resumes_an_upload_and_reads_nothing_of_it`.
- **Cost.** It needs a server of 0.4.
- **Rejected.** The device's cache alone, which may evict the record.

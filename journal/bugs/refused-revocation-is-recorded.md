# A refused revocation is recorded at headquarters

Case `refused_revocation_is_recorded`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** After "a server cannot revoke itself", `fleet status` skipped that server for good.
- **Cause.** Signing recorded the revocation, before the server or the output file could refuse it.
- **Fix.** It is recorded last, and a refusal removes the output file. A key of another site is refused, because the record covers the whole fleet.
- **Test.** `a_refused_revocation_leaves_no_record_and_no_file`.

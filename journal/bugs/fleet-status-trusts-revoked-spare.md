# A revoked spare speaks for its site

Case `fleet_status_trusts_revoked_spare`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** A spare that the administrator had revoked made a healthy site critical.
- **Cause.** Headquarters knew only its own revocations.
- **Fix.** A report lists the site's revoked keys. A revoked server can sign such a list too, so only its own word or that of an undisputed server counts, and a dispute is a warning.
- **Test.** `a_revoked_server_is_skipped_and_cannot_silence_the_one_that_reports_it`.
- **Cost.** 11 bytes of each report for each revoked key.
- **Rejected.** The signed revocations: 130 bytes each, every 15 minutes, and a server cannot tell which are of servers.

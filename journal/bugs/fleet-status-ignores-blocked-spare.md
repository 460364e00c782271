# A blocked spare with an older epoch is ignored

Case `fleet_status_ignores_blocked_spare`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** The site stayed ok although its spare reported that work was not being saved.
- **Cause.** A report of a lower epoch counted only from a server without devices.
- **Fix.** The report of any server that neither leads nor is a healthy standby counts until the leader reports again.
- **Test.** `a_blocked_spare_counts_with_any_epoch_and_clock_until_the_server_reports_again`. An older test expected ok for exactly this pair of reports; its trouble report now precedes the server's.
- **Cost.** A cut-off former server marks a working site critical for up to 15 minutes after each of its reports.

# A standby's report hides its server's

Case `fleet_status_shared_credential`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** With one credential on both, a site without margin was "ok, This server is a spare". `check` did not see such a spare either.
- **Cause.** The collector kept one file for each key, and a standby could stand for the site. Devices told servers apart by key.
- **Fix.** The collector keeps a file for each process, up to 8 for a key. A standby's report gives at least a warning if the server of its epoch has not reported. Devices also compare candidate ids.
- **Test.** `a_standby_neither_makes_a_site_ok_nor_hides_its_server`, `the_collector_ignores_replays_and_keeps_the_server_beside_a_restarting_spare_with_its_credential`, `a_standby_with_the_credential_of_the_server_is_listed`.

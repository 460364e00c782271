# `check` says Ready beside a spare of 0.1.0

Case `check_misses_spare_of_0_1_0`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** `check` exited 0, and `site upgrade` did not list the spare.
- **Cause.** Voters reported only servers with which a handshake had completed.
- **Fix.** They also report up to 4 addresses from which they have heard a beacon of an older protocol version in the past 45 s.
- **Test.** `a_voter_reports_a_spare_that_is_too_old_for_a_connection`, `a_server_is_listed_until_it_stops_or_is_upgraded`.
- **Cost.** Beacons are not authenticated, so a host on the network can cause that warning.

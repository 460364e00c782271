# The report of an unknown site is dropped

Case `fleet_status_drops_unknown_site`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** With a fleet directory from before `site create`, a critical site had no row.
- **Cause.** Rows came only from the directory.
- **Fix.** Every site of a verified report has a row, with at least a warning.
- **Test.** `a_site_that_the_fleet_directory_lacks_has_a_row`.

# A slow clock hides a dead site

Case `fleet_status_ignores_slow_clock`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** `fleet status` showed a dead server's last report as ok, because the blocked spare's report had an earlier date.
- **Cause.** Reports were ordered by their senders' clocks.
- **Fix.** The collector stores each report's time of arrival in its file. Version 3 of the report has a process id and a sequence number, which stop replays without a clock. A carried report may be old when it arrives, so it ends a problem only if it is later by both its date and its file's time.
- **Test.** `a_blocked_spare_counts_with_any_epoch_and_clock_until_the_server_reports_again`, `an_old_report_that_is_carried_in_late_hides_no_trouble`.
- **Cost.** Headquarters must be upgraded first. Carried files that are saved out of order show a past problem until the next report.
- **Rejected.** File times alone: a copy of the collector's directory resets them. The age by arrival alone: a replayed report would look fresh.

# An abandoned spare speaks for its site for ever

Case `fleet_status_follows_abandoned_order`. Found by a model tester who tried to break the fixes of `fleet status`.

- **Symptom.** A spare was switched off in a forced recovery, and the old server served again. Headquarters went on showing the spare's last report.
- **Cause.** Only a report of the same or a higher epoch ended a problem, and the order had raised the spare's epoch.
- **Fix.** A serving server's report supersedes any that the collector received over an hour earlier. A running spare reports every 15 minutes, so its trouble stays visible.
- **Test.** `a_silent_spare_with_a_higher_epoch_counts_until_the_server_has_served_an_hour_later`.
- **Rejected.** The same for carried reports: an old one from a fast clock would hide a site that is down. The operator deletes the spare's file instead.

# The simulator's S6 check judges a proposal that closes no extent

Case `s6_check_judges_adopted_value`. Found by the simulator, with seeds 310413920, 312008876, 312112384 and 312805274 at commit ce0d7cc. A model read the traces.

- **Symptom.** "An extent is closed with a batch that has under k + 2f holders."
- **Cause.** While a copy waits for space, a server commits the adopted value unchanged, as rule S6 says. The check required holders in reach for extents that an earlier epoch had closed.
- **Fix.** For a value that equals the adopted one, each batch must have had k + 2f holders in an earlier epoch or have them now. Every other proposal is checked as before. The S5 check now exempts only such a value, instead of any with unchanged extents.
- **Test.** `no_restore_point_is_committed_while_a_batch_is_only_on_the_servers_disk` shows that this commit starts no service.
- **Rejected.** Skipping the check whenever the extents are unchanged would exempt every seal and change of voters.

# A standby ignored its newer seed

A model tester found `newer_seed_on_standby`. The documented
restart let the standby take over, and nothing was salvaged or reported.

**Cause.** Only the holder of an epoch salvages.

**Fix.** A standby with such a state claims the epoch, which interrupts the site for seconds, and its status warns until
then. Sending the state to the serving server was rejected, because servers have no connection to each other. A first delay
of 15 s was longer than needed; it is 5 s, or 5 minutes if the serving server may find the same writes on devices.

**Test.** `seeds::a_standby_with_a_newer_seed_takes_over_and_salvages_it`.

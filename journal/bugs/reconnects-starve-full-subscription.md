# A full subscription never loaded again on a device that reconnected often

Case `reconnects_starve_full_subscription`, found by a model tester.

- **Symptom.** With sessions of 7 s, a subscription stayed `storage_full` although its records had shrunk.
- **Cause.** The backoff was kept in `next_poll_time`, which each session resets, and then began anew.
- **Fix.** `reload_time` keeps its end across sessions.
- **Test.** `reconnections_do_not_postpone_the_reload_of_a_subscription_that_did_not_fit`.

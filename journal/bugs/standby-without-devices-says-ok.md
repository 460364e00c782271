# A standby without devices says ok

Case `standby_without_devices_says_ok`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** After the server and the Wi-Fi had failed, the standby said "Another server is in charge" for ever.
- **Cause.** Only an answer to a pre-vote ended that state.
- **Fix.** A pre-vote without a refusal for 10 s makes the state `electing`.
- **Test.** `a_standby_that_no_voter_answers_is_electing_until_one_refuses_again`.

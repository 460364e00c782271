# Admission gives away the space of a running seal

Case `admission_takes_space_of_seal`. Found by the simulator, with seed 313800355 and `--erasures` at commit ce0d7cc.

- **Symptom.** Admitted writes lacked the space for their seal.
- **Cause.** A running seal was reserved only as its planned fragments. Two planned holders lost their space, and admission gave away what the seal then needed. Seed 313113582 showed a related error: space was checked for k = 1, and the stripe was then placed with its former k = 2.
- **Fix.** The ledger reserves for both outcomes: the seal commits, or is abandoned. The search for a k knows its preferred minimum. The simulated record store now obeys the limits on blocks and rewrites, as the real one does.
- **Test.** `admission_leaves_the_space_of_a_running_seal_that_has_lost_a_holder`.

# A small bundle drains at 640 bytes a second

Case `small_bundle_drains_slowly`. Found by the simulator, with seed 310814575 at commit ce0d7cc.

- **Symptom.** Writes stayed pending for minutes on an idle link.
- **Cause.** A chunk was at most a 64th of a full bundle, 64 bytes in this seed, and rounds were 100 ms apart.
- **Fix.** That limit is at least a quarter of the encoded bundle.
- **Test.** `a_small_bundle_that_compresses_badly_takes_few_rounds`.

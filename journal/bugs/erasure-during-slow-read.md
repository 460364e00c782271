# An answer in transit cached an erased record

Case `erasure_during_slow_read`, found by the model tester of "Clients' requests checked against every promise".

**Symptom.** A page that the marker had overtaken on a slow link put the erased record into the cache for good.

**Cause.** The device passed over its cache once, and accepted older answers afterwards.

**Fix.** An answer from before an applied marker is unusable, so the read is repeated.

**Test.** `an_answer_that_an_erasure_has_overtaken_is_not_cached`.

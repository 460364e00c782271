# A read omits a pending edit that takes effect

Case `overlay_hides_repeated_conditional_write`. Found by a model tester in the first fix of `read_pairs_own_value_with_foreign_version`.

- **Symptom.** An offline read lacked an edit, and the next conditional put removed it with no conflict.
- **Cause.** After one failed precondition, the overlay predicted that all later writes of that version fail. They take effect if the newer version is the device's own.
- **Fix.** That prediction is removed. A pending put is shown under the version that its author saw, so a write based on it conflicts if another device has written.
- **Test.** `a_read_shows_a_pending_write_that_takes_effect_after_a_rejected_one_of_its_version`.

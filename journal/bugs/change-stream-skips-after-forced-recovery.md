# An open change stream skips writes after a forced recovery

Case: `change_stream_skips_after_forced_recovery`. Found by a model tester.

- **Symptom:** The stream stayed open at its old position, and never delivered the new writes below it.
- **Cause:** A feed kept a position, but not the branch to which it refers.
- **Fix:** A feed ends with `invalid_request` when its device enters another branch. Going back to the shared position instead would deliver the salvaged writes twice.
- **Test:** `a_feed_fails_if_its_position_is_of_another_branch`.

# Complete parts of a history are refused after two erasures

Case `history_parts_refused_after_erasure`. Found by a model tester who tried to break the fix for gaps.

- **Symptom.** The second part "does not continue" the first.
- **Cause.** Only adjacent positions or a known producer showed that two parts are of one site, and the import skips an erasure's marker.
- **Fix.** A part whose `previous_position` is the end of the earlier files counts too.
- **Test.** `the_parts_of_a_history_continue_each_other_across_erasures`.

# Complete parts of a history are refused after two erasures

Case `history_parts_refused_after_erasure`. Found by a model tester who tried to break the fix for gaps.

- **Symptom.** The second part "does not continue" the first.
- **Cause.** Only adjacent positions or a known producer showed that two parts are of one site, and the import skips an erasure's marker.
- **Fix.** The first write of a record in a part names its last one before the part, even if that is erased.
- **Test.** `the_parts_of_a_history_continue_each_other_across_erasures`.

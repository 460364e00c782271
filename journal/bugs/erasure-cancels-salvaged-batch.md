# Erasing one record cancelled the salvage of its batch

Case `erasure_cancels_salvaged_batch`, found by the model tester of "Backup, forced recovery, salvage and erasure".

**Symptom.** One of 50 records of a saved batch was erased before its salvage. The other 49 stayed missing.

**Cause.** The replay rejected the whole write like a pending one, although it had taken effect before the erasure.

**Fix.** A write that took effect in its branch is salvaged without the erased changes. Turning them into deletions instead
would conflict with the marker's own deletion. If the erased change had a precondition that may have failed, the whole write
is still rejected.

**Test.** `an_erasure_removes_only_its_record_from_a_salvaged_batch`.

# A salvaged erasure destroyed a later record

Case `salvaged_erasure_destroys_later_record`, found by the model tester of "Backup, forced recovery, salvage and erasure".

**Symptom.** The site continued from a backup, the operator repeated an erasure, and the patient was registered again. The
salvage of the first erasure then erased the new record and its photo.

**Cause.** A marker covers every earlier entry of its keys, and a salvaged one was appended whole to the end of the log.

**Fix.** The replay decides for each key (rule E7). A record that it does not erase moves to `retained_digests`. That list
erases nothing, but lets a write that knew of the salvaged marker pass this log's own, if its time is later. Without that
exception, a patient who was erased on both sides of a fork and registered again would survive in only one direction of the
salvage.

A marker with a bound for each key was considered and not built: servers of 0.3 would ignore the bound, and a patch after the
bound would change its result once the earlier values are rewritten. The cost is that values which a retained record had
before the marker stay in its history, if this log had not removed them. Another `pallas erase` removes them with the record.

**Test.** `a_salvaged_erasure_keeps_a_record_that_follows_the_same_erasure_of_this_log` and
`a_creation_that_knew_of_the_salvaged_erasure_is_erased_only_by_a_later_one`.

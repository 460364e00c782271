# A second replay deleted the chunks of a finished attachment

Case `repeated_replay_of_abandoned_upload`, found by the model tester of "Erasure and backups".

**Symptom.** After a restart during a salvage, an attachment was listed, but its download was 404.

**Cause.** The first replay had omitted the deletions of the other branch's sweep. The second took them for the lost part of
an atomic batch, and logged them.

**Fix.** A marker that is in the log is never completed.

**Test.** `a_salvaged_sweep_keeps_an_upload_that_this_log_has_finished`. Every test of salvaged markers replays twice.

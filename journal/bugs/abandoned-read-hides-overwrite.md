# A read that the app had abandoned counted as seen

Case `abandoned_read_hides_overwrite`, found by a model tester. After a read timed
out, the app's `put` removed another device's edit as `applied`.

**Cause.** The state machine stored the read mark when it computed the answer, whether or not anybody received it.

**Fix.** An answer carries its new versions, and the call that has received it has them stored, unless it is cancelled
first. The cost is a second exchange with the storage thread for a read that shows a new version.

**Test.** `an_answer_that_the_app_never_received_does_not_count_as_seen`.

**Limit.** The device cannot know of a response that is lost after it has left the call. An app that must cover that
passes `read_version`.

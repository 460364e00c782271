# On a slow link, repeated large reads never succeeded

Found by the simulator (seed 310404063 and five others, at 38e654e); a model traced the cause.

**Cause.** Answers were requested faster than the link carried them. Each arrived after its timeout, and all deferred repetitions left at once.

**Fix.** After an answer over 16 KiB that took 2 s, the device sends one query at a time, newest first, and one more after each quick answer; see
[the options](../durable-answers.md#large-answers-on-a-slow-link). A query that has timed out does not count, so a lost reply stalls nothing.

**Test.** `reads_that_exceed_the_capacity_of_the_link_keep_succeeding`.

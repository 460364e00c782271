# The change stream never delivered on a slow link

Case `change_stream_stalls_on_slow_link`, found by a model tester. At 600 kbit/s, the
device downloaded the same page of 256 large entries for ever.

**Cause.** The read of a page timed out after 30 s, and its late answer was discarded.

**Fix.** The read lasts for up to an hour, and outlasts a cancelled call of the app. A page is halved after each
failure, because a saturated link refuses large answers. The cost is that a feed waits longer for a server that stays
connected and never answers.

**Test.** `a_page_outlasts_the_usual_timeout_and_a_cancelled_call_and_shrinks_after_a_refusal`.

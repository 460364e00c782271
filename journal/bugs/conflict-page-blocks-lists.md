# A page of conflicts took quadratic time

Case `conflict_page_blocks_lists`, found by a model tester. The second read
of 10,000 conflicts of one record took 14 to 24 s, and two such reads blocked all lists.

**Cause.** Each conflict needs the state before it. The shared cache keeps only the newest state of a record, so each
conflict replayed the history.

**Fix.** A page of conflicts has its own checkpoints, which advance with it. Replayed entries count toward the limit on
the work of any page. The cost is that such a page does not profit from the shared cache.

**Test.** `a_page_of_conflicts_replays_the_history_of_a_record_once`.

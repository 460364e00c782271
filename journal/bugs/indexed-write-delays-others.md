# A large indexed write delayed all devices

Case `indexed_write_delays_others`, found by a model tester. A text of 14 MB
under a `words` index held the writes of other devices for over 3 s.

**Cause.** The thread that applies writes inserted two million terms into the index of the tail.

**Fix.** That thread indexes at most 512 KiB of values at a time. The first query that needs the rest sorts it, and the
seal indexes it as before. The cost is the delay of that query.

**Test.** `the_words_of_a_large_write_are_found_although_applying_it_does_not_index_them`.

**Rejected.** A limit on the terms of a record would make searches miss it.

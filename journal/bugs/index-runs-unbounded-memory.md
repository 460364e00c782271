# An index of very many words took unbounded memory

A model found it by reading. Each word of a text has a row with a copy of its record's id, which can be a hundred times the
text, and the rows of 16 blocks were sorted at once. Every server would have run out of memory on the same segment.

**Fix.** Rows go into runs of at most 64 MiB as they are found, and the last run of a group records the number of the others. A
prefetch gives a block up at 128 MiB. The unsealed large values share their ids, and long ids reach that path sooner.

**Cost.** A query reads one more page for each further run.

**Test.** `the_words_of_a_large_text_under_a_long_id_are_sorted_in_several_runs`.

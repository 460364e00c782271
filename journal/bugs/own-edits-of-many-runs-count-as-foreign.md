# An upgraded device's edits of over 16 runs counted as foreign

Case `own_edits_of_many_runs_count_as_foreign`, found by a model tester. It was a regression of [the list of untagged producers](upgraded-stores-share-an-author.md).

- **Symptom.** A `put` was `overwrote` although no other device had written.
- **Cause.** A value's provenance kept 16 untagged producers, while a store lists up to 257.
- **Fix.** It keeps 258. At least one of so many is foreign, so the limit changes no outcome.
- **Test.** `an_upgraded_store_owns_only_its_listed_producers_and_the_writes_before_an_incomplete_list`.
- **Cost.** Up to 4 KiB of memory for a value that one device before 0.4 has edited alone in that many runs.

# The salvage of an idle site waited for an unrelated timer

A model developer found it by repeating the case `salvaged_writes_lose_their_stripes`, which failed 3 of 3 runs.

- **Symptom.** The stripes were pulled in 0.4 s, but their writes were logged after 30 s. Outboxes wait only 20 s for a salvage, so they could overtake it.
- **Cause.** The salvager looks for a readable source once a second, but set no timer for that.
- **Fix.** It sets one while a source is unfinished.
- **Test.** `an_idle_archive_reads_a_source_as_soon_as_it_is_pulled`.
- **Wrong guesses.** The failure had been blamed on an overloaded machine. A test of a whole cluster passed without the fix.

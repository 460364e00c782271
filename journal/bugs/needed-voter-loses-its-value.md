# A returning voter that a commit needed lost its only usable value

A model developer left it open in [an earlier fix](returning-phones-lose-their-manifest.md). A test of the server's state machine reproduced it.

- **Symptom.** Phones return and complete a quorum, and a flood takes the server and the tablets before repair has run. The spare reports "no readable manifest", although the phones hold the history up to their departure.
- **Cause.** The accepted value replaced the only one whose manifest the phones held.
- **Fix.** Such a voter gets `AcceptAndRetain`. It keeps the replaced value and its batches until it holds the newer manifest, and reports that value on each connection. Only a rollback order adopts it.
- **Tests.** `a_flood_after_a_commit_that_needed_the_returning_voters_leaves_their_history`, `a_voter_deletes_its_retained_value_once_it_holds_the_newer_manifest`.
- **Rejected.** Repair cannot go first, because it needs a commit itself.
- **Cost.** Two messages and one row. A phone before 0.4 has neither, and still replaces its value.

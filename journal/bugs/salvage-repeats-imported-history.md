# A salvage counted increments again that an imported history had restored

Case `salvage_repeats_imported_history`, found by a model tester.

- **Symptom.** A site continued from a backup with a stock of 100, and imported a newer history with an increment of -30. The old devices returned, and the stock became 40.
- **Cause.** An import logs each change under a write id of its own, and salvage looked only for the original id.
- **Fix.** Salvage takes an imported entry above the fork position with the same key, device, time, operation and value as that change of the branch. A logged alias assigns each copy to one change. The write's id is logged with its other changes, or with one that has no effect, so it has a receipt.
- **Test.** `a_change_counts_once_whichever_part_of_the_history_is_imported_before_its_salvage`.
- **Rejected.** Importing under the original ids: an export may have only part of a write, and may be imported twice.
- **Cost.** One more history query for each key of each page of salvaged writes.
- **Not covered.** Admission reads no history, so an outbox that returns before the salvage still repeats an imported write: `outbox_repeats_imported_history`.

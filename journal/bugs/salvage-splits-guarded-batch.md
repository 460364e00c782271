# A salvage applied half of a batch that had been repeated

- **Found by** a model tester, with the case `salvage_splits_guarded_batch`.
- **Symptom:** a transfer, guarded by `if_version=0`, was entered again after a recovery. Its salvage decremented the stock a second time.
- **Cause:** the batch was logged as a conflict, but a correction then judged each record alone, and increments commute.
- **Fix:** a change of a failed batch is corrected only on a record without a rival. A write that resolves a salvaged conflict, which an app has
  resolved here, fails as a whole too.
- **Tests:** `a_guarded_batch_that_both_branches_have_takes_effect_once` and `a_resolution_that_both_branches_have_takes_effect_once`.
- **Cost:** such a change stays a conflict for a review, also if the rival is no repetition.

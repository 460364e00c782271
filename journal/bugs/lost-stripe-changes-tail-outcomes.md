# A lost stripe changed the outcomes of the unsealed writes for good

- **Found by** a model tester, who flipped a bit in a backup, forced a recovery, and let the old devices return.
- **Symptom:** after the salvage, a rejected creation had replaced the saved record, and a saved increment had no effect.
- **Cause:** batches store no outcomes, so the recovery evaluated the tail without the stripe. The salvage took every entry up to
  the restore point as shared, with that outcome.
- **Fix:** the server logs origins with preconditions for that tail before it seals it. When a lost write returns, the writes of
  the tail that share a record with it, directly or through batches, are evaluated again, and the usual corrections follow.
- **Rejected:** cutting the tail, which would undo its erasures until the salvage; and a lower fork position, which would change
  what salvaged markers cover.
- **Wrong guess:** skipping every write with an erased record left a saved batch without effect (seed 115). Such a write is now
  evaluated, but never undone.
- **Tests:** `the_tail_that_follows_a_lost_stripe_regains_its_outcomes` (8 of its 40 seeds fail without the fix), and
  `the_first_seal_of_a_tail_that_follows_a_lost_stripe_has_its_origins`.
- **Open:** a batch stays a listed conflict if it depends on a record that the same tail has erased (seed 248).
  Of the seeds 1000 to 1499, three end with other open conflicts than the branch. In 1044, a resolution has succeeded only
  without the stripe, and stays. The causes of 1016, which also fails without a restored tail, and of 1397 are unknown.
- **Regression:** `failed_batch_undoes_tail_creation`. The fix stays, because that case lists both values, and the old bug was silent.
- **Cost:** one origin for each change of the tail. The first seal waits for them, for at most 20 s. If a site is too full for
  them that long, and its server dies between that seal and the origins, the outcomes stay.

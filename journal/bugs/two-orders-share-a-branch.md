# Two orders shared a branch, and the writes of one side never returned

A model developer left it open in [an earlier fix](restored-fleet-directory-repeats-epoch.md).

- **Symptom.** Two copies of the fleet directory signed for groups that never met. In 1 of 254 cases both groups got one generation,
  so each server took the other's values for its own.
- **Cause.** A branch id was the low byte of the generation.
- **Fix.** That byte is now only the label. The spare derives a 16-bit tag from its random id, and puts it into the high half of the epoch
  number, which every release already stores and compares. Phones reset their cache and receipts only in a new generation, so a server
  that meets another branch in its own generation first claims the next one. The rest is an ordinary salvage.
- **Tests.** `two_orders_with_one_generation_keep_the_sealed_and_unsealed_writes_of_both`, and on real processes
  `two_recoveries_in_one_generation_keep_all_writes_and_list_a_pending_overwrite`.
- **Wrong guess.** The earlier test demanded distinct generations, which signers without shared state cannot give.
- **Rejected.** A label from the index of a surviving voter: two groups of new devices have none.
- **Cost.** One message variant, version 2 of the device's row of known erasures, and `tag` in a marker's origins. The devices of a recovered site reload their caches
  once in 65,535 epochs.
- **What remains.** Label and tag both agree in 1 of 16 million such pairs, and a spare before 0.4 selects no tag. If only the labels agree,
  a phone before 0.4 deletes its fragments of the other side's unsealed batches at its first trim. A server before 0.4 that skips an
  abandoned order continues under that order's tag, so a later one takes the earlier values for a fork.

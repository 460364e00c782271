# A seed of another history replaced saved writes

A model tester found `seed_of_earlier_history`. A spare served the training
records, or stayed in `restoring`.

**Cause.** A batch names no genesis hash, and the spare trusted any local batch with the open extent's epoch.

**Fix.** Batches are taken only from values of the followed history, and a seed's batch log belongs to its values. The batch
format is unchanged, so this protects sites at every format level.

**Test.** `seeds::the_seed_and_disk_of_a_training_run_replace_no_write`.

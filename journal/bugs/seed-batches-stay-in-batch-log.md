# Erased values from a seed's batches stayed in the batch log and in backups

A model developer left it open in [an earlier fix](salvaged-batches-stay-in-batch-log.md).

- **Symptom.** A server salvaged an old disk given as `--seed-dir`. Each later backup had an erased photo from that disk's batches.
- **Cause.** Only the batches of the server's own earlier states were deleted, and each start logged the seed's batches again.
- **Fix.** Once a write after the last forced recovery is sealed, batches from before it are no longer logged. If the site has erasures, those in the log
  are deleted when the salvage has ended.
- **Test.** `no_backup_keeps_an_erased_value_from_the_batches_of_a_salvaged_seed`.

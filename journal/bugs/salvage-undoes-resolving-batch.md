# A later source undid a batch that had resolved a conflict of an erased record

- **Found by** the salvage comparison, in seeds 922000380 and 922000581.
- **Symptom:** a batch resolved an overwrite of one record and wrote another. After the first record was erased, an earlier stripe returned.
  A correction then removed the other record's value, and listed it as a conflict.
- **Cause:** unsealed writes are evaluated again when earlier ones return. Without its erased values, the overwrite was `applied`, so its
  resolution failed, and with it the batch.
- **Fix:** any change of an erased record can be resolved in that evaluation.
- **Wrong guess:** to allow that only if an earlier evaluation had found the conflict. In the second seed, a lost stripe had the overwritten value.
- **Test:** `a_batch_that_resolves_an_overwrite_keeps_its_effect_after_the_erasure_of_that_record`.
- **Cost:** none.

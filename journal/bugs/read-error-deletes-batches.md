# A read error during a seal deleted unsealed batches

A model tester found `read_error_deletes_batches`. An offline export lacked 190
batches although no byte was damaged.

**Cause.** The unreadable log was moved aside, and the same seal then deleted every replaced log.

**Fix.** A replaced log stays until a complete value seals the last batch that was logged when the server first saw it.

**Test.** `a_replaced_log_stays_until_its_batches_are_sealed`.

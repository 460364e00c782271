# Receipts filled a small store

Case `receipts_fill_small_store`, found by a model tester. It then refused every
write.

**Cause.** Receipts and idempotency keys expired only by count.

**Fix.** A store without unreserved space drops the oldest beyond 8% of its cap, so it remembers fewer keys.

**Test.** `receipts_and_idempotency_keys_do_not_fill_a_small_store`.

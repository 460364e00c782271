# A full store forgets the keys of pending writes

Case `full_store_forgets_pending_idempotency_keys`. Found by a model tester of the clients.

- **Symptom.** A retried increment counted twice.
- **Cause.** The fix of `receipts_fill_small_store` dropped two keys with every two receipts, whatever their ages.
- **Fix.** A key is dropped only after the receipts of all earlier writes, and never while its write is in the outbox.
- **Test.** `a_full_store_drops_older_receipts_before_the_keys_of_later_writes`.

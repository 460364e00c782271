# A full outbox dropped subscriptions and receipts, or never drained

Found by a model tester. An outbox may take all unreserved space, and the fragments of its first seal then take some of the reserves.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `own_write_drops_subscription` | A page waits for the outbox, but the record of a read or of a released write cannot. It did not fit, which deleted the offline copy. | A released write's record takes the space of its outbox row. A read's borrows up to half of the reserve for seals. | `subscribed_rows_borrow_space_from_a_full_outbox_and_leave_some_for_a_seal` |
| `full_outbox_drops_receipts` | The receipts of the first released writes did not fit, so the list of rejected writes lacked them. | A receipt takes the space of its outbox row. | `a_full_store_keeps_the_receipt_of_a_released_write` |
| `full_outbox_deadlocks_on_new_index` | The outbox waited for an index subscription, that one for the new definition, and the definition for the outbox. | The subscription is reset first. It has to load again in any case. | `a_full_outbox_drains_after_a_subscribed_index_is_redefined` |

**Rejected.** Leaving a read's record unstored: the subscription would answer that it is missing.

**What remains.** Reads of more than 4% of the cap in new subscribed records, before the outbox drains, still stop the subscription.

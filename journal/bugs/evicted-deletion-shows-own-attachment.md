# An own attachment showed again once its record's deletion was evicted

Found by a model, by reading.

**Cause.** A deletion hides the cached descriptors, but one in the outbox is overlaid on each read. Only the record's evictable row hid it.

**Fix.** While the outbox has an attachment of a record, its deletion has a row that is not evicted.

**Test.** `the_eviction_of_a_foreign_deletion_restores_no_attachment_of_the_outbox`.

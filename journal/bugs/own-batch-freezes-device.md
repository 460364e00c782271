# A device froze on its own large batch

Cases `list_of_own_batch_freezes_device` and `batch_of_deletes_freezes_device`, found by a model tester; regressions from 0.3.0.
Listing or releasing a batch of 10,000 changes blocked the storage thread for minutes.

**Cause.** Each record's overlay decoded and split the whole batch.

**Fix.** One function reads a record's part of a write, and keeps up to 64 MiB of split batches until the transaction ends.

**Test.** `a_list_or_a_release_does_not_decode_a_batch_for_each_of_its_records`.

# After a forced recovery, a read lacked an own saved write whose receipt or entry was lost

Found by a model that read the code.

**Cause.** A device awaits its released writes in another branch by the ids and key hashes in their receipts. A full store drops receipts,
and the writes of an earlier opening then had no id. An entry that became unreadable was released with no keys, as if it changed nothing.

**Fix.** The first write of each opening stores the id ranges of up to 256 earlier ones. A write without known keys counts as a change to every
record, so reads answer `restoring` until it is found or given up.

**Test.** `a_released_write_whose_entry_or_receipt_is_lost_is_still_awaited_in_another_branch`.

**Rejected.** Mirrored summaries with the key hashes of 10,000 writes would block fewer reads, but take about a third of the smallest cap.

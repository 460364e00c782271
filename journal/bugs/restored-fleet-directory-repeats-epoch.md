# A restored fleet directory signs one epoch twice

Case: `restored_fleet_directory_repeats_epoch`. Found by a model tester.

- **Symptom:** Two spares served one epoch, and the writes of one side never returned.
- **Cause:** The signer took the lowest generation that its directory had no file for, so two copies always agreed.
- **Fix:** A hash of the request, which has the spare's random id, selects the branch among the unused ones. A spare refuses an order whose branch any value in its reach names.
- **Tests:** `forced_recovery::orders`.
- **What remained:** Two signers still chose the same 8 bits in 1 of 254 cases, until [branches got a tag](two-orders-share-a-branch.md).
- **Rejected:** A random epoch number keeps the epochs apart, but in one branch the higher then deletes the other's fragments. An id from the clock collides as often. Detecting a copy by its inode misses a restore in place.
- **Cost:** The later of two such orders may have the lower generation. The other branch then stays when they meet, and needs its voters or another order.

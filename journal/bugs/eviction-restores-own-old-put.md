# After 256 evictions, reads returned older values than were shown

Case `eviction_restores_own_old_put`, found by a model tester. Offline, the device's
own unsealed puts replaced newer states that it had evicted.

**Cause.** Evictions beyond the 256 stored ones were forgotten.

**Fix.** They raise one stored floor, which applies to every record without a known state until the outbox has passed
it. Meanwhile an uncached own `put` below the floor is an error offline.

**Test.** `no_number_of_evictions_restores_an_own_older_put`.

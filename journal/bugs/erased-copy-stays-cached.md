# Devices applied two erasures a second

Case `erased_copy_stays_cached`, found by the model tester of "Backup, forced recovery, salvage and erasure".

**Symptom.** After 80 erasures and 15 s online, a device still returned erased records.

**Cause.** Each page of 4 erasures waited for the retry interval of 2 s.

**Fix.** The next request follows at once whenever a page has made progress. A page has 16 erasures, because each costs a
pass over the cache.

**Test.** `a_device_applies_many_erasures_without_a_pause`.

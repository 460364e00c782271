# A device answered 404 for records that it had just shown

Case `subscription_hides_evicted_records`, found by a model tester. A
subscription's delayed first page omitted records that newer answers had shown and the cache had evicted.

**Cause.** The check for such records ran before steps that evict, and knew only the last 256 evictions.

**Fix.** It is repeated after those steps, and an answer that is older than a forgotten eviction is requested again.

**Test.** `a_delayed_page_of_a_subscription_hides_no_evicted_record`.

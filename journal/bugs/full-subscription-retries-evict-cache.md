# A subscription over the cap emptied the cache at each retry

Case `full_subscription_retries_evict_cache`, found by a model tester in the fixes for full stores. Records were missing offline, and a
`put` after a read was `overwrote`.

**Cause.** Each retry stored records until they no longer fitted, and evicted the others with their read marks.

**Fix.** A retry first reads its pages without storing them, and loads only if they fit. The cost is a second transfer
when the subscription returns. The first load after a restart is not measured.

**Test.** `a_subscription_that_did_not_fit_evicts_nothing_until_it_fits`.

**Wrong guess.** An estimate of 128 bytes for each row, with a margin, kept small records from ever loading again (case
`fitting_subscription_never_reloads`, found by a model tester). The store now measures each row.

**Rejected.** A retry that evicts nothing, or that waits for more free space, never loads a selection that has shrunk.

# A device with a full outbox deleted its offline copy when it reconnected

Case `full_outbox_drops_subscription`, found by a model tester.

- **Symptom.** After photos had filled the store offline, the first updates stopped a subscription that took a sixth of the cap.
- **Cause.** The outbox had all unreserved space, and any row that did not fit counted as an overflow of the subscription.
- **Fix.** While the outbox exceeds its share, a page that may not fit is requested again later. The subscription keeps its records and its older
  position, and reports `storage_full`. Only writes to an index's own collection now wait for that index's subscriptions, so photos leave the outbox meanwhile.
- **Tests.** `a_subscription_waits_for_the_space_that_the_outbox_has_taken`, `a_subscription_does_not_wait_for_an_outbox_that_waits_for_it`.
- **Limit.** The subscription still stops if the oldest write waits for it, or if an app's read or an own write has a record that does not fit.
  An index subscription needs that write until it has caught up, because an edit may have moved a record into it or left a held one unknown.
- **Not used.** A reserve for growth. It refuses offline writes earlier, and any size of it can be exceeded.
- **Cost.** The subscription lags until the outbox is sealed.

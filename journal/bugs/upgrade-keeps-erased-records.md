# An upgrade kept the erased records that index subscriptions of 0.3.0 had retained

A model found it by reading, after the fix of `erased_record_in_index_subscription`.

**Cause.** The earlier release had recorded the markers as applied, so the corrected pass never read them.

**Fix.** The position has a new row, so each upgraded device reads all markers once more.

**Test.** `an_upgrade_drops_the_erased_records_that_release_0_3_has_kept`.

**A gap of the first fix.** Case `upgrade_drops_pending_write_to_erased_id`, found by a model tester: the server took that request for
evidence that a pending write of 0.2.0 preceded the marker, and dropped its value. The pass now waits until such writes are saved. The test is
`an_upgraded_device_requests_no_applied_marker_while_a_write_of_release_0_2_is_pending`.

**Not fixable here.** A spare of 0.2.0 that takes over before an erasure is complete returns the values in a record's history.
Its program hides values only by rewriting them, and it can read every stripe of a site of format level 2. A newer node that
withheld those stripes would break the promise that such a spare rebuilds. No device caches those values, because a history
ends with the `delete`, and the next newer server masks them again. `pallas site upgrade` excludes such spares.

# A device that was upgraded before its server kept a wrong index subscription

Case `index_subscription_device_upgraded_first`, found by a model tester.
Offline, the device returned a deleted record and an old value, and omitted a match, as `complete`.

**Cause.** The subscription was loaded again only at the device's own upgrade. It held records by the device's text matching,
while the server sent updates by its own.

**Fix** (rule U3). The progress records the server's release, and the subscription is loaded again whenever that differs, also
after an upgrade from 0.3.0, which repairs what that release left. On a server of 0.2 it reads the updates of its whole collection.

**Cost.** That traffic, for as long as a server of 0.2 serves. A subscription is incomplete while it is loaded again.

**Tests.** `an_index_subscription_is_loaded_again_once_the_server_is_upgraded` and
`an_index_subscription_on_release_0_2_follows_the_records_that_only_the_device_matches`.

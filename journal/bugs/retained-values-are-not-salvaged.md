# A forced recovery ignored the values that devices had retained

A model developer found it by reading, and tests of the server's state machine reproduced it.

- **Symptom.** The newest root is readable, but a page is lost. The order gives up the whole segment, although phones hold its stripes and an older page. Likewise, a phone that returns after the order supplies nothing if the root of its newest value is lost.
- **Cause.** Only a rollback read retained values.
- **Fix.** A retained value before the order's base is recorded as an ancestor, with the proposal that would delete it. Any other is recorded like the device's newest value. Ancestors end once the lost stripes themselves are salvaged, because their own may be gone.
- **Tests.** `a_retained_value_supplies_the_writes_of_a_page_that_an_order_gave_up`, `a_retained_value_is_salvaged_if_its_device_returns_after_the_order`.
- **Rejected.** A rollback to the retained value gives up the later seals, and nothing shows beforehand that its manifest is readable.
- **Cost.** Up to 8 more manifest roots in the register value during a salvage.

# A dozen of 50 devices lacked the manifest

A model tester found it (case `dozen_lacks_manifest`). The spare waited, because
the root had only 20 holders.

**Cause.** No stripe was spread unless large ones were, and a small stripe of a small history was limited to 32
fragments.

**Fix.** A small site spreads whenever a small stripe would miss devices, and idle space pays for that. The case still
failed after this, because a small merge replaced its inputs before it was spread; on an idle link it is now spread as
it is placed. Each seal costs more fragments on sites of 20 to 240 devices.

**Test.** `any_dozen_of_fifty_devices_hold_the_manifest`, `any_dozen_of_fifty_devices_hold_a_small_merge_at_once`.

# After a power loss, an offline read returned an older value than one already shown

A documented exception to rule W5, found by a model that read the documents.

**Cause.** Changes to the cache and receipts took no fsync.

**Fix.** An answer waits for one if an unsynced change outdates what the durable rows would answer; see [the options](../durable-answers.md).
The cost is one fsync at the first read after another device's change, an eviction or a receipt.

**Test.** `crates/pallas-device-core/src/tests/power_loss.rs`, and a third run of the model of answers, in which each restart is a power loss.

**Changed from the patch.** It synced only rejections. A creation that the device predicts to fail, and that takes effect, needs its receipt too.

# A 0.2.0 phone's first write to an erased id lost its value

Case `write_of_0_2_device_after_erasure`, found by a model tester. A phone that had read a record, and was online during
its erasure, registered the id again after a restart of its app. The write was logged as `conflict`, without its value.

**Cause.** Such a device cannot say which markers it knew, so two of three indications decide. One of them took the first
offer of every connection for an offline backlog, however late it came and whatever the device had applied.

**Fix.** That indication now needs evidence that the device lacked the marker: it requests the markers, or inquires about a
write from before the marker, and its first offer follows at once. The evidence lasts across connections until the backlog
is admitted. A write whose fate depends on a request that may still be in transit waits for 4 s.

**Tests.** `server/tests/upgrades.rs` in `pallas-server-core`.

**What remains.** The program of 0.2.0 stores nothing that makes this exact. Its messages are not ordered either, so none
proves that no backlog is in transit. A device that was
away during the erasure and writes within 4 s of its return still counts as unaware.

**Rejected.** Remembering which devices were online: a new server would have forgotten it, and lost the write again.

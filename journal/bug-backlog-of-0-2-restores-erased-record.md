# A change of server lets a 0.2.0 phone's backlog restore an erased record

Case `backlog_of_0_2_restores_erased_record`, found by a model tester. **Open.** A phone of 0.2.0 had an offline write to a
record that it had not read. The record was erased, and the server restarted while the phone uploaded its backlog. The write
took effect. Release 0.3.0 logs it without its value.

**Cause.** Without a read version, both the clock and the old backlog must indicate that the author was unaware. The evidence
for the backlog, the phone's request for the marker, is only in the epoch's memory, and the phone does not repeat it.

**Tried.** Letting the clock decide in a device's first backlog of an epoch, for the markers of earlier epochs. That rejects
this write, and changes nothing for a write that is dated after the erasure. But a phone that knows of the erasure, and whose
slow clock dates its new record before it, then loses that value. The new server receives the same messages from both phones.

**Untried.** Saving in the log that a device has requested a marker with an unfinished backlog, and that the backlog has
ended, before the request is answered. A new server would then have the evidence of the old one.

**Tests.** In `server/tests/upgrades.rs` of `pallas-server-core`,
`a_backlog_of_release_0_2_that_a_succession_interrupts_still_precedes_the_marker` is expected to fail. The three tests after it
show the writes that a fix must keep.

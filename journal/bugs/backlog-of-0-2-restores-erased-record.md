# A change of server let a 0.2.0 phone's backlog restore an erased record

Case `backlog_of_0_2_restores_erased_record`, found by a model tester. A phone of 0.2.0 had an offline write to a
record that it had not read. The record was erased, and the server restarted while the phone uploaded its backlog. The write
took effect. Release 0.3.0 logs it without its value.

**Cause.** Without a read version, both the clock and the old backlog must indicate that the author was unaware. The evidence
for the backlog, the phone's request for the marker, was only in the epoch's memory, and the phone does not repeat it.

**Fix.** The server logs that a device has requested markers with an unfinished backlog, and logs the end in the batch of the
backlog's last write. A device of 0.4 says whether it has a write of 0.2.0, so that nothing is logged for other backlogs.

**Rejected.** Letting the clock decide in an epoch's first backlog: a phone that knows of the erasure, and whose slow clock dates its
new record before it, loses that value. An exact answer from an upgraded phone: it does not help one that still runs 0.2.0.

**Tests.** `a_backlog_of_release_0_2_that_a_succession_interrupts_still_precedes_the_marker` and the two after it.

**Cost.** Two unlisted log entries for each device before 0.4 that has a pending write when it requests markers.

**What remains.** There is no evidence if the first server ran an earlier release, or if it answers the request and dies before it
saves its next batch.
Nor is there under a new credential, as a model tester showed. The store id would survive that, but it changes after damage, and copies share it.

That tester also found that a spare before 0.4 lists the new entries among its changes, and exports them. The import now skips them;
that of an earlier release refuses the file. Logging them only from format level 4 would leave most sites with phones of 0.2.0 unprotected.

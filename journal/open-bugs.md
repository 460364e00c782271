# Open leads

The README has the reproduced bugs, and [remaining-limits.md](remaining-limits.md) those that no fix can remove. Models found
these by reading, and none has a test.

- Below format level 4, a spare can back up to its own disk. Batches that 0.3.0 logged have no checksum for a first backup.
- With a phone or server before 0.4, a pending write can still hide an overwrite after a forced recovery.
- A 0.2.0 phone's write to an erased id within 4 s of its first connection after the erasure loses its value. Its offline edit
  takes effect if it is dated after the erasure and a change of server interrupts its backlog.
- Batches of another branch that came only from a seed directory stay in the batch log until the sealed batch position passes them.
- A spare waits if other apps have filled the disks of nearly all devices. The [patch of 0.3.0](../experiments/timed-bursts/run) has a
  preallocated reserve for that.
- `check` cannot see a spare that is off, nor silent damage before an audit ([status-limits.md](status-limits.md)).
- A large upload can take the unreserved space, so that a growing subscription is dropped. A resumable upload has no abort.
- A returning voter before 0.4 whose vote a commit needs still replaces its older register value.
- Writes that already wait on the server when a second copy of a disk image first writes can overwrite it with no conflict. A snapshot of a running process is not detected.
- An upgrade can change the outcomes that 0.3.0 salvaged from a branch without sealed writes.
- A device that took part in a forced recovery does not wait for its own saved write.
- `salvaged_attachment_conflict` blocked once in five runs on an overloaded machine.
- With a full outbox, a subscription still stops if the oldest write waits for it. An own pending attachment shows again offline if another device's deletion of its record is evicted.
- A failed `append_bytes` of several chunks keeps its first one, and a cancelled `put_attachment` leaves chunks in the outbox. Requests for attachments ignore `Idempotency-Key`.
- A change stream that is reopened after a forced recovery may skip changes.
- An old disk of less than twice the history's size may block a rebuild. A standby's failing prefetch may not show in its status.
- A fork's later enrolment may take an invitation from its earlier owner.

Time slots settle six of the seven known seeds with hidden stations, but are [not in the product](uplink-slots.md).

Gaps in the checks: the simulator treats keyless markers as equivalent. The answers model does not check the value of `edit_position`.

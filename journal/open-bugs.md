# Open leads

The README has the reproduced bugs, and [remaining-limits.md](remaining-limits.md) those that no fix can remove. Models found
these by reading, and none has a test.

- A returning voter whose vote a commit needs still replaces its older register value.
- Below format level 4, a spare can back up to its own disk. Batches that 0.3.0 logged have no checksum for a first backup.
- With a phone or server before 0.4, a pending write can still hide an overwrite after a forced recovery.
- A 0.2.0 phone's write to an erased id within 4 s of its first connection after the erasure loses its value. Its offline edit
  takes effect if it is dated after the erasure and a change of server interrupts its backlog.
- A salvaged branch's batches stay in the batch log, and so in backups, until the sealed batch position passes them, also if
  their values are erased.
- A spare waits if other apps have filled the disks of nearly all devices. The [patch of 0.3.0](../experiments/timed-bursts/run) has a
  preallocated reserve for that.
- `check` cannot see a spare that is off, nor silent damage before an audit ([status-limits.md](status-limits.md)).
- A store that is full at its first start with 0.4 may fail to save its member key.
- A probe that `CancelReads` cancels may leave the server on the wrong one of two connections.
- Bulk writes may stall with `--seal-size` above 64 MiB.
- A large upload can take the unreserved space, so that a growing subscription is dropped. A resumable upload has no abort.
- `HEAD`, or a failed download, may count as a read.
- A photo is never imported if a device edits its record between an interruption and the resumption. The import lists it.
- A history that continues an imported one can erase the bytes of a photo that stays listed.

Gaps in the checks: the simulator treats keyless markers as equivalent, and its signer never takes a falling branch id. The answers
model does not check the value of `edit_position`, and runs level 4 only together with power losses.

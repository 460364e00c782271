# Open leads

The README has the reproduced bugs, and [remaining-limits.md](remaining-limits.md) those that no fix can remove. Models found
these by reading or saw them once, and none has a test.

- Below format level 4, a spare can back up to its own disk. Batches that 0.3.0 logged have no checksum for a first backup.
- With a phone or server before 0.4, a pending write can still hide an overwrite after a forced recovery.
- A 0.2.0 phone's write to an erased id within 4 s of its first connection after the erasure loses its value.
- A spare waits if other apps have filled the disks of nearly all devices. The [patch of 0.3.0](../experiments/timed-bursts/run) has a
  preallocated reserve for that.
- `check` cannot see a spare that is off, nor silent damage before an audit ([status-limits.md](status-limits.md)).
- A large upload can take the unreserved space, so that a growing subscription is dropped. A resumable upload has no abort.
- A returning voter before 0.4 whose vote a commit needs still replaces its older register value.
- A device that took part in a forced recovery does not wait for its own saved write.
- `salvaged_attachment_conflict` blocked once in five runs on an overloaded machine.
- A change stream that was closed during a forced recovery skips changes, because a position names no branch. The clinic's open forms keep their versions too.
- A subscription still stops if reads bring over 4% of the cap while the outbox is full, or a new record on a full disk.
- A `put` whose mark is evicted never conflicts with a deletion. An upload of 0.3.0 of a multiple of 256 KiB can be published again, and the retry of any other is refused.
- A snapshot of a running process is not detected as a copy.
- A salvaged marker that retains a record is completed only at the end of its source. Phones before 0.4 keep their cached copy. A blind `put` over the later record is erased, also if its author saw that record in the history.
- A record that changes during every plan can fail all its corrections.
- A forced recovery ignores the devices' retained values if the newer root is readable but an older page is not.
- Two orders [share a branch](bug-two-orders-share-a-branch.md) in 1 of 16 million cases, and in 1 of 254 with spares before 0.4. Full phones before 0.4 keep a dead spare's copy.
- `check` does not see a standby's fault. A device from a rehearsal fences the real site. A drill can fill the server's disk.
- Below format level 4, an absent store that was once damaged counts as lost after a restart of the server.
- The import of a history misses a gap that ends with 1,000 deletions of its own records.
- A fork's later enrolment may take an invitation from its earlier owner.

Two known issues are regressions of 6d4a436, and no fix has been tried. That commit stays, because the bugs that it fixed froze devices and gave wrong answers.

| Case | Cause |
|---|---|
| `oversized_subscription_stalls_others` | `is_limited_by_disk` also postpones a page of an initial load, so the partial copy is never released. Only a complete subscription should wait |
| `recreated_record_drops_own_attachment` | `release_hidden_attachment` forgets the descriptor although a later write of the outbox creates the record again |

Time slots settle six of the seven known seeds with hidden stations, but are [not in the product](uplink-slots.md).

Gaps in the checks: the salvage comparison skips the records that an unapplied batch links to a contested one, and the simulator's rule F5 lets a correction drop an edit that a marker covers. Also, the simulator treats keyless markers as equivalent. The answers model does not check the value of `edit_position`.

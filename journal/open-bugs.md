# Open leads

The README has the reproduced bugs. Models found these by reading, and none has a test.

- A hang of only the batch log's file is not detected. An import that waits for a failing seal holds all writes.
- Memory is unbounded for index runs of very many words. Three slow uploads take all large-write grants.
- A returning voter can still replace its only usable register value.
- Revoking the new credential of an absent, re-invited device does not mark it lost.
- Below format level 4, a spare can back up to its own disk. Batches that 0.3.0 logged have no checksum for a first backup.
- The upgrade does not purge erased records that index subscriptions of 0.3.0 kept.
- With a phone or server before 0.4, a pending write can still hide an overwrite after a forced recovery.
- Seen once: a spare that was killed just after an order gave up stripes stayed `restoring`.

A review found these checks less strict than before: the simulator's `has_edited_uncached_record` and its equivalence of keyless
markers, and the device fixture, which omits the rules below level 4.

The [patch of 0.3.0](../experiments/timed-bursts/run) has fixes that are not transferred: [answers after a power loss](durable-answers.md),
a read livelock on slow links, a page that omits a rejected put's record, retries of edits before their salvaged creation, erasure in unfinished salvages, and starts and rebuilds on full
disks. The tests of its changes to staged merges and abandoned chunks pass without them.

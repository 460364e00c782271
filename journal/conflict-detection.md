# Detecting conflicts member by member, in linear time

## Problem

In 0.1.0 only a `put` after a read could be `overwrote`, so an offline patch reverted an allergy unnoticed. Applying a
write was quadratic in four ways: removing a member shifted all later ones (a minute for 200,000), each change of a batch
parsed and serialized its record, each nesting level scanned the text below it, and each indexed increment read its record.

## Options for detection

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| Option | Why not |
|---|---|
| Scan the record's entries since `read_version` | Its cost grows with the history, most of all for a record that was never read. |
| Compare with the state at `read_version` | It cannot tell own writes from others', and misses a value that was changed back. |
| The device sends a digest of each replaced value | More bytes in every write, and no digest after an eviction or with an explicit `read_version`. |
| Replay keeps the last author of each edited member | Chosen. No new bytes in a log entry; its size is bounded by the record's. |

Replay starts at the last `put`, which formally writes every member. So only when a patch meets an unseen `put`, it reads
the state before that `put`, up to 16 times. The price of the design is that a device's `put` now reads the record, and a
replay does one more map update for each changed member. Neither was measured alone.

## Wrong guesses

- The first search behind a `put` also examined members that had been set since. A second own patch was then reported
  again. A property test against the whole history found it.
- A `put` of an equal value first counted as `applied`. But two devices that both count 5 down to 4 lose an update, which
  0.1.0 reported. Only equal creations are exempt now.
- "`if_version` ignores all own writes" would have let a second tab, or a repeated creation, pass. The device asks for it
  only when the app could not know the version.

## Cost

One evaluator keeps records parsed across consecutive writes, and tracks an upper bound of their size, so 10,000 single
increments of a record with 200,000 members parse it once. A write that fails still pays for its records once, for the
rollback. Unsealed batches of 0.1.0 are evaluated again at each start, so they are marked and keep the old rules.

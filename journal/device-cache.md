# The device's cache and overlay

Offline reads must show the device's own writes exactly once, within 15 MB of memory.

## Overlay

Each cached record stores the outbox index up to which it includes the device's writes, and a read replays the later
ones. Storing the overlaid value instead would add a row to every write, and be wrong after each conflict.

Replay was the worst gap in `cargo bench --bench device_api`. Memoizing the last 16 results changed the Rust p50 as
follows, in one run of each version on a heavily loaded machine:

| Local read after | Replay | Memoized |
|---|--:|--:|
| 2,000 puts | 1,150 ms | 0.18 ms |
| 5,500 further edits | 600 ms | 0.03 ms |

The first read still replays everything, and values above 32 KiB are not memoized. [request-costs.md](request-costs.md)
has the pages.

## Eviction and order

Row keys are salted hashes, so that the file reveals no id. The rows after any key are therefore a random sample, and
eviction removes the older half of 16 without an index in memory. The cost is that a subscription's order comes from a
scan, whose result stays in memory.

## A wrong assumption

The first version treated a record that an index subscription does not hold as missing. That is true only for an id
prefix. An independent checker saw existing records read as "not found" (127 of 2,587 local reads), and old copies listed
under a newer position (50 of 181 local index queries). Such a record is now unknown. A query into which a pending edit
moves it lowers its position to that of the cached copy, or fails without one.

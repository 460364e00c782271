# Cursors that name their branch

## Problem

A forced recovery reuses positions. A stream that was closed meanwhile resumed at the same number in the new branch, and skipped
that branch's earlier writes. A cursor with the branch ends that, but apps of 0.4 keep plain positions, and the same number can come
from a list of either branch.

## Options for a plain position

| Option | Why not |
|---|---|
| Refuse all after a forced recovery | Such an app could never follow changes again |
| Resume from the fork | Repeats writes to an app that has listed the new branch, and paging by `next` would never end |
| Accept those above the device's first position in the new branch | After a rollback the old branch is the longer one, so the usual case still skips |
| Store each shown position | An fsync in every read |
| Store a bound on the shown positions, and remember the recent ones in memory | Chosen |

The bound runs ahead by 1,024 positions or 1/64, so a site of ten million writes stores it about 400 times. A plain position
above the bound of the earlier branches is current. One below it is accepted only if the device has shown it since its start, as the
position of a list, or as a change of the same filter. Keying changes by their filter matters: another stream that passes the
old number must not vouch for it.

What remains: a plain position from the old branch is accepted if a list on the same device had exactly that position in the new one,
or if it comes from another device. Cursors have neither gap. Both are known issues, and skipped a change on real processes. In the first, the
request equals a valid one. Accepting only the positions shown since the start would reduce the second to the first, but would refuse
every stored position after each restart, for the rest of the site's life.

No rule on the number alone can end them. A zombie or a lost device may have shown any position after the fork, so every one is ambiguous for good, and
refusing those would stop an app of 0.4 from following changes again. Only positions that a new branch never reuses would do, and neither way is built:

- **A gap in the log** at each order. The record store, seals, salvage, the follower and the import of a history all take a gap for a loss.
- **An offset for each branch in the device's API.** Apps compare positions with versions and receipts, so all of those would need it, and would then differ from exports, the follower and devices of 0.4.

# The last simulator campaigns of 0.3.0

The goal of 1,000,000 fresh seeds without a failure was missed.

## Commit 81c2d78: 222,500 seeds from 300,000,000

| Seeds | Cause | State |
|---|---|---|
| 300402245, 301001156, 301304132 | Retries of a large read queued answers faster than the link sent them. | A retry now waits for the overdue answer. |
| 300803080 | After one stalled turn, a store was planned at 30 s and paused seals for 120 s. | Fixed |
| 300014582 | Only a large write waited, so a full member stayed in the ensemble. | Fixed |
| 301105455 | A batch that was logged as lost was salvaged as separate writes. | Fixed |
| 301110794 | A salvaged update of a lost marker ended the quarantine of fragments. | Fixed |
| 300202486 | Probably, a seal's fragments were reserved on a device that had left. | Open |
| 300002950 | A merge lowered a margin from 15 to 13 on devices of about 20 kB. | Open |

## Commit ce0d7cc: 821,800 seeds

They are the starts of 44 ranges, 100,000 apart, from 310,000,000: 692,720 in the default mode, 92,280 with `--erasures`,
28,160 with `--floods` and 8,640 with both. 13,112 ended early in one panic, when an erasure read released outbox indexes.

Seed 313214471 lost four saved entries. A bundle that lacked space before its first chunk marked the chunks of the previous
bundle as abandoned, and a seal fell between them. That is fixed. The other 24 failures are
[open](../docs/guarantees.md#known-defects). No campaign ran after these fixes.

## Seeds that failed at the release

Of 821,800 seeds, these 24 failed. They replay at commit ce0d7cc.

| Failed check | Seeds |
|---|---|
| A write that no device issued, such as an import, is missing from the log | 312203856 |
| A write from before an erasure is logged after it, unfiltered | 310707780 |
| A page matches no state of the log (rule W5) | 310103327 |
| An extent is closed with a batch that has too few holders (rule S6) | 310413920, 312008876, 312112384, 312805274 |
| A merge lowers a margin from 15 to 14 (rule T5) | 314206753 with `--floods` |
| Admitted writes lack the space for their seal (rule B2) | 313800355 with `--erasures` |
| Writes stay pending | 310111190, 310814575, 312705530; 314000864 with `--floods` |
| No confirmed read of the whole log succeeds | 310404063, 310609254, 310613085, 310615990; 314007708 and 314202275 with `--floods` |
| An erasure does not complete | 310313148, 311919261, 313113582; 313811183 with `--erasures` |
| A forced recovery does not finish | 312212795 |

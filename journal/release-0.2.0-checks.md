# The final checks of 0.2.0

[measurements-0.2.0.md](measurements-0.2.0.md) has the figures. `reference`, `adverse`, the random runs and the simulator ran on the released code. The other
scenarios, the fleet and the machine faults ran before the last fixes; the remaining sections of that page were measured as each part landed.

| Goal | Result | Bottleneck |
|---|---|---|
| Reference ready in 60 s, 330 MB, link / stored 1.10 | 63.9 s, 344 MB, 1.13 | The link. The unmerged 3% of the history takes 25 MB; merging at 1% would save about 1.5 s for three times the merge traffic |
| Adverse in 75 s; a slow fifth in 75 s; night in 110 s | 72.2, 70.2, 93.3 s | |
| Adverse: fast devices drained in 60 s, p99 under 400 ms | Up to 126 s for all devices; 0.6 to 1.1 s | Backlogs get only the airtime that is left. The reference's drain rose too, from 17 to 19 s to 24 to 64 s; the cause is not established |
| 3,000 devices in 70 s | 86.3 s | Handshakes and first writes, and the test machine |
| The Wi-Fi medium within 1.2 times the goals | 127 and 188 s | Collisions of aggregates |
| Swapped rates and slow holders within 15% of the optimum | 3.3 and 1.7 times | A response cannot be cancelled; the optimum omits headers and loss |
| Counters in 30 s; 40 core-seconds on one core | 31.2 s; 47 | Decoding keys and write ids |
| A million clean simulator seeds | 215 violations | Mostly stalls of full sites; see [space-ledger.md](space-ledger.md) |

An earlier campaign had 15 violations in about 190,000 seeds. But the simulated operator added space even while
a seal was stuck, which hid stalls. With that removed, and with ensembles ranked by room, stalls rose from 4 in 190,000 to about 200 in a million.

Of the first 200 random runs, two failed: a damaged store on a full disk reported epoch 0. Both seeds pass since the fix.

These gaps in the checks stayed open:

- `answers/oracle.rs` permits some stale omissions from a page. Closed since; see [one-rule-for-answers.md](one-rule-for-answers.md#omissions).
- `checks/status.rs` skips the stall check while a large write is unsaved. Closed since; see [space-ledger.md](space-ledger.md).
- `random.toml` never draws `damage_file`. Closed since.

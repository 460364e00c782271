# A standby keeps a failed order, and forces a recovery at a later partition

Case: `failed_order_runs_later`. Found by a model tester, in the report of the same title.

- **Symptom:** After a failed `restore force`, a standby with 2 of 7 voters won a forced epoch.
- **Cause:** Only a value or epoch of the order's generation or a later one removed the order.
- **Fix:** A server drops its order after 15 s of refused pre-votes. The first refusal does not suffice, because voters follow a failed server for 6 s.
- **Test:** `a_late_order_neither_replaces_a_healthy_server_nor_runs_at_a_later_partition`.

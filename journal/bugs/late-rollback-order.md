# A late rollback order rolls back a healthy site

Case: `late_rollback_order`. Found by a model tester, in the report of the same title.

- **Symptom:** A standby applied a rollback order beside a serving server, and confirmed reads returned outdated values.
- **Cause:** The pre-vote counted connected excluded voters as grants.
- **Fix:** Their own answers count. Refusing an order once a newer value exists was rejected: a returning witness would void the order of a site that is still blocked.
- **Test:** `a_late_order_neither_replaces_a_healthy_server_nor_runs_at_a_later_partition`.

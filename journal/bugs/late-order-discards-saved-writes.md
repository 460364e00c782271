# A late order replaces a healthy server, and saved writes disappear

Case: `late_order_discards_saved_writes`. Found by a model tester, in the report of the same title.

- **Symptom:** A standby applied an order after the site had resumed, and confirmed reads missed 20 saved writes.
- **Cause:** The pre-vote counted excluded voters as grants, although they were connected and would have refused.
- **Fix:** An excluded voter counts as a grant only while it is not connected. It costs one round trip.
- **Test:** `a_late_order_neither_replaces_a_healthy_server_nor_runs_at_a_later_partition`.

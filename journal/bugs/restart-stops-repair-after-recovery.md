# A restart after a forced recovery forgets what the order gave up

Case: `restart_stops_repair_after_recovery`. Found by a model tester, who also once saw a restarted spare stay `restoring`.

- **Symptom:** After an early restart, the new devices did not receive the history. If the order had given up stripes, the spare waited for them again.
- **Cause:** Only the epoch with the order marked the absent devices as lost and could drop stripes. Both become durable with the next manifest, which follows the order's value.
- **Fix:** Until a manifest is committed, every epoch derives both from the register. No write is admitted before that commit, also if the stripes have turned up, because a successor could still drop them. Below format level 0.4 no manifest stores the marks, so a recovered site also marks when a stripe has no holder online.
- **Tests:** `new_devices_receive_the_history_although_the_server_restarts_before_its_first_repair` and `a_successor_gives_up_the_stripes_that_a_committed_order_names`.

# After the loss of an outbox's head, no write of the device is logged

Found by the simulator.

- **Symptom:** The device offered its writes for ever, and rule W2 held them back.
- **Cause:** The first entry after the recovered head was unreadable. Its placeholder named a predecessor from the stored runs, whose entry was lost and never logged.
- **Fix:** The first placeholder names a predecessor only if that has a receipt.
- **Test:** `a_placeholder_at_a_recovered_head_does_not_wait_for_a_lost_entry`.

# A rejoining device misses its own saved writes

Cases: `own_write_in_lost_stripe` and `own_unsealed_write_after_fork`. Found by model testers.

- **Symptom:** After a forced recovery, a confirmed read answered 404 for the device's own saved write.
- **Cause:** One receipt at its old position counted as proof of all earlier writes, although an order can give up a stripe before it. And only released writes were awaited, not those that were saved and still in the outbox, which a confirmed read does not overlay.
- **Fix:** The device asks for every receipt. A confirmed read answers `restoring` while a write to its record or collection has a receipt only from an earlier generation.
- **Tests:** `a_write_at_its_old_position_does_not_prove_that_the_earlier_ones_are_logged` and `a_confirmed_read_waits_for_a_saved_write_that_the_outbox_must_offer_again`.
- **Cost:** A rejoining device asks for up to 10,000 receipts once, in 157 round trips instead of one.
- **Not fixed:** The wait for a released write still ends after an hour. Waiting for ever would block a collection's lists on that device for good whenever the write is destroyed.

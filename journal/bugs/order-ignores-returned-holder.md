# A forced recovery cuts the log although its holders are connected

Case: `order_ignores_returned_holder`. Found by a model tester, in the report of the same title.

- **Symptom:** Confirmed reads missed 20 saved writes whose holders had reconnected before `restore force`.
- **Cause:** Tail recovery waited only for excluded members in the roster, which is empty until devices answer the certificate.
- **Fix:** It also waits for those with a session. A silent one delays the recovery by up to 10 s.
- **Test:** `an_order_keeps_the_batches_of_excluded_holders_that_have_reconnected`.

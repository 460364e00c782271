# The clinic called a retry safe, and then counted it twice

Case `clinic_reentered_count_is_doubled`, found by a model tester.

- **Symptom.** After a lost response, the user closed the dialog, entered the same count again, and the stock rose twice.
- **Cause.** Opening a dialog resets its form, which dropped the idempotency keys.
- **Fix.** An attempt without a response keeps its key, by record and input, until a retry succeeds or the page is reloaded. An equal entry may also
  be a separate one, so the page then says that it was saved once.
- **Test.** `an_unanswered_count_is_added_once_although_its_dialog_was_closed`.

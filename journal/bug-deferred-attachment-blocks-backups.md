# A lost stripe of a deferred attachment stopped the backups, and nothing said how to go on

A model tester of the operator's tools found it (`deferred_attachment_blocks_order_and_backups`). 0.3.0 has it too. **It is still open.**

- **Symptom.** A spare with `--defer-attachments` serves, but a photo's stripe is gone for good. Every backup fails, and `restore request` says that the site needs no forced recovery.
- **Cause.** No value is complete while a stripe is deferred, and only a server that does not serve accepts an order.
- **So far.** The status and the manual give the procedure: a restart without the option blocks the rebuild, and an order can then give up the stripe. The test is `blocked_attachments_name_the_waiting_backups_and_the_recovery_procedure`.
- **Not tried.** An order for a serving server. Its base would be outdated when it returns from headquarters, and it would exclude the voters that are merely absent.

# A lost stripe of a deferred attachment stopped the backups, and nothing said how to go on

A model tester of the operator's tools found it (`deferred_attachment_blocks_order_and_backups`). 0.3.0 has it too.

- **Symptom.** A spare with `--defer-attachments` serves, but a photo's stripe is gone for good. Every backup fails, and `restore request` says that the site needs no forced recovery.
- **Cause.** No value is complete while a stripe is deferred, and only a server that does not serve accepts an order.
- **Fix.** Once only blocked stripes are left, a serving server requests an order for them. It excludes no member, so its election and tail recovery need the ordinary quorums, and keep what was saved after the request. A serving server refuses any other order.
- **Test.** `deferred_attachment_blocks_order_and_backups.py`.
- **Wrong guess.** That the order's base would be outdated on its return. An order may adopt a newer value.
- **Cost.** The site pauses while the server verifies its disk again.

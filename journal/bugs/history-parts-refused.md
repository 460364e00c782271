# Consecutive parts of a history are refused

Case `history_parts_refused`. Found by the model tester of records and imports.

- **Symptom.** Parts with an attachment could not be imported together.
- **Cause.** The attachments' writes were not in the part of their positions.
- **Fix.** Each part has exactly the writes of its range, in commit order.
- **Test.** `a_history_has_its_attachments_in_commit_order`.

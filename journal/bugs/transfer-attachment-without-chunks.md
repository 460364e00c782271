# An attachment is imported without its bytes

Case `transfer_attachment_without_chunks`. Found by a model tester.

- **Symptom.** It was listed and unreadable.
- **Cause.** Nothing compared a descriptor with the chunks.
- **Fix.** Such an attachment is refused.
- **Test.** `an_attachment_without_its_chunks_is_refused`.

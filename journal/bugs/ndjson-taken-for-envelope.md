# NDJSON lines are read as API envelopes

Case `ndjson_taken_for_envelope`. Found by the model tester of records and imports.

- **Symptom.** Lines with an array named `items` lost their other members.
- **Cause.** The first line alone decided the layout.
- **Fix.** Ambiguous files are refused. `--rows-member .` makes each line a record.
- **Test.** `lines_that_resemble_envelopes_lose_no_member`.

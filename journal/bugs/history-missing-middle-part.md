# A history without its middle part is imported

Case `history_missing_middle_part`. Found by the model tester of imports and uploads.

- **Symptom.** Totals were wrong, with exit code 0.
- **Cause.** A part did not say what preceded it.
- **Fix.** New NDJSON exports say so, and the import refuses a gap. Older exports and CSV cannot show one.
- **Test.** `a_history_without_its_middle_part_is_refused`.

# Concatenated tables with another column order swap values

Case `csv_reordered_header_swaps_values`. Found by a model tester of the operator's tools.

- **Symptom.** The second header became a record, and allergies became medications, with exit code 0.
- **Cause.** Only an equal header was recognized.
- **Fix.** A row whose cells mostly name columns is a header. In the same order it is skipped, and otherwise the file is refused.
- **Test.** `a_repeated_header_may_have_another_case_but_no_other_order`.

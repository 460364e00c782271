# An export with CRLF refuses 3.125

Case `crlf_export_refuses_three_decimals`. Found by a model tester of the import.

- **Symptom.** The number was a bad row.
- **Cause.** The check for respelled cells read the point as a separator of thousands.
- **Fix.** In a file whose separator is the comma, a JSON number is exact.
- **Test.** `an_export_with_other_line_ends_keeps_three_decimals`.

# A record that lacked its last byte was "corrected"

Case `truncated_record_is_corrected`. An existing test found it when the commit record grew.

- **Symptom.** One truncation of a device's log was still taken for damage at the next opening.
- **Cause.** A read beyond the end of a file returns zeros. If the missing bytes had one bit set, the scan took that for a flipped bit and wrote it, but still discarded the record, which the next scan then found.
- **Fix.** The scan reads no block that ends beyond its file.
- **Test.** `damage_to_any_one_sector_or_file_loses_no_irreplaceable_row`, seed 34.

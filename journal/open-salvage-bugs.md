# Open bugs of the salvage

A model tester found these while trying to break the salvage's fixes. Each has a script in `crates/pallas/tests/known_issues`. No fix has been tried.

| Case | Cause | Proposed fix |
|---|---|---|
| `salvage_applies_half_of_transfer`, a regression from 0.3.0 | `is_mergeable` decides for each record alone whether a failed batch is corrected | Correct no change of a batch that a rival has failed. A record that only one branch wrote would then differ from that branch |
| `spared_record_keeps_erased_value`, a regression from 0.3.0 | `has_informed_value` spares the record for any informed entry, also a failed one, and one uninformed rival prevents the correction | Delete a record whose base precedes the marker, whatever edits follow |
| `level_3_salvage_keeps_erased_history`, a regression from 0.3.0 | The record is spared at any level, but a partial marker needs level 4 | Below level 4, spare it only for an informed `put` that took effect |
| `check_passes_while_writes_await_gap` | `is_readable` looks ahead by `SETTLING_DELAY`, not by `GAP_TIMEOUT` | Count the writes behind a gap |

The two erasure bugs come from the fix that spares a later photo. It stays, because that loss could not be undone, and an erasure can be repeated.

That tester also judged the checks. The simulator lets a marker omit its deletion if any value may follow it, and then does not require that
the earlier values are gone: this hides `spared_record_keeps_erased_value`. `the_seeds_of_known_differences_pass` covers four seeds with one expected panic.

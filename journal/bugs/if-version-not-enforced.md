# `if_version` was not enforced in three cases

Case `if_version_not_enforced`, found by a model tester. A repeated creation, an old
version after a newer overlaid read, and a version behind 17 own puts each replaced a saved record.

**Cause.** Three approximations: any pending write waived version 0, the device compared the overlaid version with `>=`,
and the server's trace gave up after 16 puts.

**Fix.** The device keeps the last 16 overlaid versions of a record (cache format 4), and waives version 0 only for a
record without a version. Under the new rule mark of format level 4, the server traces every own put, for version 0 back
to the record's absence. The cost is one read for each own put, once for each group of writes.

**Test.** `a_repeated_creation_does_not_replace_a_saved_record`,
`a_precondition_disregards_saved_writes_only_if_a_read_of_its_version_included_one`,
`a_precondition_finds_a_foreign_write_behind_any_number_of_own_puts`, `version_0_disregards_only_an_own_creation`.

**Rejected.** A conflict after 16 puts would refuse the 18th offline edit of a record. Equality with only the last
overlaid version would refuse a form that stays open during another read.

# A list plus the later changes counted an own increment twice

Case `list_plus_changes_counts_twice`, found by a model tester.

**Cause.** A saved own edit is applied to the cached copy, whose version stays, because another device may have written in between.
Nothing in the answer named that edit.

**Fix.** An edit that directly follows the copy's position becomes its version. Otherwise the record has an `edit_position`, and an online
read of a subscription first waits up to 0.5 s for an update.

**Test.** `a_listed_record_names_the_saved_increment_that_it_includes`. The model of answers requires that a record with neither
`pending` nor `edit_position` has exactly the value of its version.

**Rejected.** `pending: true` for a saved edit would show saved work as unsaved. The edit's position as the version would hide another
device's write.

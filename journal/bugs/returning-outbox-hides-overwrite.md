# A returning outbox replaced newer values without a conflict

Cases: `returning_outbox_hides_overwrite`, `pending_write_hides_overwrite_after_recovery`, `pending_resolution_closes_other_conflict`.

- **Found by** model testers: "A phone that returns after a forced recovery silently replaces newer saved values", and two reports with the same cause.
- **Symptom.** After a recovery from a backup, a returning phone's pending write replaced a newer value with no listed conflict, passed an `if_version` check against another write, or closed a conflict that nobody had seen.
- **Cause.** `read_version`, `if_version` and the id of a resolution are bare positions. A forced recovery reuses positions, so the server compared those of two branches.
- **Fix.** Rule F7. The outbox stores the branch in which it accepted each write, asks the server for the last shared position, and converts later positions before it offers the write. The server's answer includes branches that it has fetched but not yet proposed.
- **Cost.** Two new messages, one row on the device, and one round trip per session before the upload while such writes remain. A phone or server older than 0.4 still has the bug.
- **Tests.** `version_from_another_branch_hides_no_write_of_the_current_one` and `resolution_from_another_branch_closes_only_a_shared_conflict` in `crates/pallas-device-core/src/tests/branches.rs`.

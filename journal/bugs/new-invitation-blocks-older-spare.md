# After new invitations, `check` passed although a spare of 0.3 could not rebuild

Cases `new_invitations_block_older_spare` and `reinvitation_blocks_spare_of_0_3`, found by model testers.

- **Symptom.** Three of seven voters got a new invitation under 0.4. `check` said "Spare release 0.3 or later", but that spare asked for three connected devices.
- **Cause.** Such a store votes under its first key, which a server before 0.4 cannot verify. Only the format level decided which spares are too old.
- **Fix.** While a store that is not lost has a later credential, a spare needs 0.4, and `check` fails for a running older one.
- **Test.** `a_new_credential_makes_a_spare_of_0_3_outdated_below_format_level_4`.
- **Second fix.** Voters reported a new spare only with their next heartbeat, so `check` passed for some seconds. They now report it at its probe: `the_server_learns_of_a_spare_as_soon_as_a_voter_answers_its_probe`.
- **Rejected.** Moving the store to its new key below level 4 [orphans its fragments](new-invitations-orphan-history.md).
- **What remains.** The old spare itself must be upgraded.

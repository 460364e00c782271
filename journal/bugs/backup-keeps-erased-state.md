# A backup kept an earlier state for ever

A model tester found `backup_keeps_erased_state`. After the
site had continued from the backup of a stopped server, no erasure reached that state, and nothing warned.

**Cause.** Its writes could not be counted without the key, so no later state provably had them.

**Fix.** The link of each batch has its number of positions. A state that still cannot be counted, as with an unsealed large
write or after a restart with no write, stays, and `pallas backup` warns of it.

**Test.** `backups::a_site_that_continues_from_the_backup_of_a_stopped_server_replaces_that_state`.

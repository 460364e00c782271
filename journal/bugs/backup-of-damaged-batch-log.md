# A damaged batch replaced the intact one in a backup

A model tester found `backup_of_damaged_batch_log`. After one flipped bit in a
stopped server's batch log, `pallas backup --verify` exited 0, and the backup had 0 of its 1,000 records.

**Cause.** Without the key, the backup took the highest row as the end of the log. Rows had no checksum.

**Fix.** Each row has a checksummed link with its hash and its predecessor's, and the backup follows that chain to the
high-water mark. It costs about 110 bytes and one decryption for each batch. A checksum alone was rejected, because a
discarded row of an earlier epoch could hide a missing one. Rows of 0.3.0 have no link, so they are only compared with the
backup's batches.

**Test.** `backups::a_damaged_batch_of_a_stopped_server_does_not_replace_the_intact_one_in_its_backup` and
`a_row_without_a_checksum_replaces_no_other_batch_of_the_backup`.

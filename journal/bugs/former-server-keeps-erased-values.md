# A former server keeps erased values

Case: `former_server_keeps_erased_values`. Found by a model tester.

- **Symptom:** A server that had become a standby deleted the stripes of an erased record, but kept their files under `records/`.
- **Cause:** Its record store still had the segments of its last epoch installed, and an installed file is never deleted.
- **Fix:** A standby empties the store's log, and deletes its index files, before it deletes unlisted stripes.
- **Test:** `a_former_server_deletes_the_files_of_its_last_epoch`.
- **Cost:** If it takes over again, it builds its indexes anew.

# A restore dropped an import's staged rows

Case `restore_drops_staged_rows`. A model tester suspected a standby's prefetch, which installs nothing. A unit test found it in the restore.

- **Symptom.** If the server lost its epoch and began to restore another server's writes, the commit of an open import had nothing to do, and succeeded.
- **Cause.** Staged rows counted as sealed once the sealed position had passed them, and the generation ended only later, with the tail's recovery.
- **Fix.** A load knows up to where it has planned segments. A sealed position beyond that ends it with an error.
- **Test.** `a_load_fails_if_a_restore_installs_other_writes_at_its_positions`.

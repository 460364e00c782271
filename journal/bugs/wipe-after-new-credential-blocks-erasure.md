# A wipe after a new credential keeps an erasure incomplete

Case `wipe_after_new_credential_blocks_erasure`. Found by a model tester of the member keys.

- **Symptom.** The destroyed store was listed as an absent holder beside the new one, and the erasure waited for it.
- **Cause.** A wipe was detected by an equal member key, but the old store had the key of its first credential.
- **Fix.** A store also replaces any other whose last credential it has.
- **Test.** `a_wiped_store_replaces_the_one_that_last_had_its_credential`.

# An earlier epoch's import discards the rows of the running one

Case `stale_import_discards_rows`. Found by the model tester of imports and uploads.

- **Symptom.** The running import exited 0 without its rows.
- **Cause.** Staged writes had no owner, so the end of any import discarded them.
- **Fix.** Staged writes belong to one generation. A new epoch ends it, and each later call with it fails. The client compares the sealed position with its count of writes.
- **Test.** `a_load_of_an_earlier_epoch_neither_continues_nor_affects_the_current_one`. It needs the new interface, so only the case itself was seen to fail on 0.3.0.

# An import across an epoch change imports nothing

Case `import_resumed_after_epoch_change`. Found by the model tester of imports and uploads.

- **Symptom.** It exited 0 without its rows.
- **Cause.** The new epoch discarded the staged writes, and the commit of none succeeded.
- **Fix.** Staged writes belong to one generation. A new epoch ends it, and each later call with it fails. The client compares the sealed position with its count of writes.
- **Test.** `a_load_of_an_earlier_epoch_neither_continues_nor_affects_the_current_one`. It needs the new interface, so only the case itself was seen to fail on 0.3.0.

# A file manager's file blocks a revocation

Case `stray_file_blocks_revocation`. Found by a model tester who tried to break the fix of `revoke NAME`.

- **Symptom.** With a `.DS_Store` among the issued keys, every `revoke` failed. Among the orders, it failed `restore sign`.
- **Cause.** Each file of those directories was parsed as a document.
- **Fix.** `list_expected_files` selects by name, for issued keys, revocations and orders. A damaged file with a valid name still fails the command.
- **Test.** `a_file_that_a_file_manager_adds_blocks_no_revocation_and_no_recovery_order`.

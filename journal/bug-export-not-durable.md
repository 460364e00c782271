# An export does not survive a power loss

Case `export_not_durable`. Found by the model tester of power losses.

- **Symptom.** The previous file returned.
- **Cause.** The rename was not synced.
- **Fix.** The directory is synced before the command exits.
- **Test.** The case passes on a file system that loses unsynced names. The project has no test of it yet.

# An export does not survive a power loss

Case `export_not_durable`. Found by the model tester of power losses.

- **Symptom.** The previous file returned.
- **Cause.** The rename was not synced.
- **Fix.** The directory is synced before the command exits.
- **Test.** `a_finished_export_survives_a_power_loss`.

# Revocations look like a full site

Case `revocations_reported_as_full_site`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** With 3 of 7 devices revoked, an empty site was "full", with the advice to erase.
- **Cause.** Revoked members of the ensemble counted as present, but offered no space.
- **Fix.** With fewer than 5 eligible devices the space is unknown, and the status asks for devices.
- **Test.** `a_site_with_too_few_unrevoked_devices_needs_devices_and_no_space`.

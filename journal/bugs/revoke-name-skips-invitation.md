# `revoke NAME` succeeds and leaves the invitation valid

Case `revoke_name_skips_invitation`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** The command revoked a key that was revoked already, or a working namesake, and the lost invitation still joined.
- **Cause.** Any device of that name on the server hid the issued keys.
- **Fix.** The candidates are the issued keys, the logged enrolments and the server's devices together. A used invitation counts as its device, and revoked keys do not count. Unless exactly one remains, the command fails and lists them. So a device with two unrevoked invitations must now be revoked by its keys.
- **Test.** `revoking_a_name_selects_its_one_unrevoked_key_or_fails`.

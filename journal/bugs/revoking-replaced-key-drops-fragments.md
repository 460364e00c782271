# Revoking the replaced key of an absent phone gives up its fragments

Case `revoking_replaced_key_drops_fragments`. Found by a model tester of the member keys.

- **Symptom.** Phones with valid new credentials counted as lost, and a merge left the history on the tablets alone.
- **Cause.** Revocations were compared with the member key.
- **Fix.** They are compared with the device's last valid credential. Below format level 4, a new server knows that only once the device has connected.
- **Test.** `an_absent_device_is_listed_and_revoked_by_its_last_credential`.

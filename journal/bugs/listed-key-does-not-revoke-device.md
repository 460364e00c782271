# Revoking the listed key leaves a stolen device working

Case `listed_key_does_not_revoke_device`. Found by a model tester of the member keys.

- **Symptom.** After a second invitation, `/v1/devices` listed an absent device under its first key. Revoking that succeeded, and blocked nothing.
- **Cause.** The presence record had only the member key.
- **Fix.** It keeps the last valid credential. A new server may lack that, below format level 4 or before the next presence page, so `revoke` also refuses a listed key while a later one of that name is valid. It warns of any other valid key of the name.
- **Test.** `an_absent_device_is_listed_and_revoked_by_its_last_credential`, `the_listed_key_of_an_absent_device_is_refused_only_while_a_later_one_is_valid`.

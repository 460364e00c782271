# `revoke --apply` reported success while the lost phone kept working

A model tester of the operator's tools found it (`applied_revocation_misses_reinvited_device`). 0.3.0 has it too.

- **Symptom.** Headquarters invites a phone, and the site's administrator later invites it again. Headquarters revokes it by name, `--apply` exits 0, and the phone still writes.
- **Cause.** The file has the first invitation's key. The command knew a used invitation only by its device's key, so it found no name and no later key.
- **Fix.** An invitation's key denotes its device in every check. If that device has moved on to a later invitation, `--apply` lists the valid keys and exits 1.
- **Test.** `an_applied_revocation_of_an_invitation_names_the_later_key_of_its_device`.
- **Rejected.** The file cannot revoke the later key, which its signer has not signed. Refusing the file would keep headquarters from revoking a replaced invitation, so the signed key is revoked in any case.
- **Wrong at first.** The check for later keys ran before the revocation, so a namesake with two invitations made `--apply` revoke nothing. A second model tester found that: `an_applied_revocation_takes_effect_whatever_keys_a_namesake_has`.

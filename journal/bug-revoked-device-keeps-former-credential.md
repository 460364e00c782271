# `revoke NAME` left a renamed device's earlier invitation valid

Case `revoked_device_keeps_former_credential`, found by a model tester.

- **Symptom.** A phone got a new invitation with another name and role, and was revoked by that name. Restarted with its first invitation, it read and wrote again.
- **Cause.** A data directory keeps the key of every invitation, and the command linked keys only by their name.
- **Fix.** The enrolment of a later invitation names the store's member key. A name now revokes the device's former invitations too, except one that another listed device uses. If one stays valid, a name or `--apply` exits 1, and a key warns.
- **Test.** `a_renamed_device_keeps_no_access_by_a_former_invitation`.
- **Rejected.** Blocking the member on the server: a thief can discard the store and keep the keys. Revoking more than the key that the operator has typed, since a revocation is permanent.
- **Cost.** One revocation in the register for each former invitation.
- **Not covered.** The log has no link if the later invitation was used before 0.4.0, or if the later credential is from `credential issue`.

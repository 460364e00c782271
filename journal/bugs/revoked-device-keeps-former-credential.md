# `revoke NAME` left a renamed device's earlier invitation valid

Case `revoked_device_keeps_former_credential`, found by a model tester.

- **Symptom.** A phone got a new invitation with another name and role, and was revoked by that name. Restarted with its first invitation, it read and wrote again.
- **Cause.** A data directory keeps the key of every invitation, and the command linked keys only by their name.
- **Fix.** The enrolment of a later invitation names the store's member key. A name is refused, with a list of the keys, while its store has several. If one stays valid, `--apply` exits 1, and a key warns.
- **Wrong guess.** Revoking them all by name. A second model tester thereby revoked the phone from which a data directory had been copied.
- **Test.** `a_renamed_device_keeps_no_access_by_a_former_invitation`.
- **Rejected.** Blocking the member on the server: a thief can discard the store and keep the keys. Revoking more than the key that the operator has typed, since a revocation is permanent.
- **Not covered.** The log has no link if the later invitation was used before 0.4.0, or if the later credential is from `credential issue`.

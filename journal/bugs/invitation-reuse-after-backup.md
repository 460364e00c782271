# Enrolments and revocations that a backup lacks

Cases: `invitation_reuse_after_backup` and `revoked_administrator_blocks_returning_phones`. Found by model testers.

- **Symptom:** After a recovery from an older backup, a blocked key took an invitation and locked out its owner, and later both keys were valid. Phones of a revoked administrator stayed blocked after the salvage of their enrolments.
- **Cause:** A salvaged binding was one more valid binding, and no connection was authorized again after it.
- **Fix:** A salvaged binding of a taken invitation is preceded in the log by a pair of writes that overrides the first pair. The other key is then blocked. A blocked connection that becomes valid is closed, so that its device starts a new session.
- **The same kind:** Revocations returned only with a register value, which most devices do not hold. The server now also asks a rejoining device for its membership.
- **Tests:** `forced_recovery::identities`.
- **What remains:** Until the salvage, nothing shows that the invitation was used, so the other key's writes of that time stay. An administrator's revocation that no surviving device, disk or backup holds must be repeated.
- **Cost:** One more round trip for a device that rejoins with a membership that the register has not recorded.

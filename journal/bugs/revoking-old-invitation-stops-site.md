# Revoking a device's old invitation disabled it under its new one

Case `revoking_old_invitation_stops_site`, found by a model tester. Five of nine devices restarted with new invitations, and
the old ones were revoked within 80 s. The five counted as lost although they were connected, and the site saved nothing.

**Cause.** A revocation authorizes every connection again, also the dead one of the app's previous run. That connection had
the old credential, and marked the whole member as revoked. Only a new connection cleared the mark. A valid dead connection
could also overwrite the recorded credential.

**Fix.** A member takes its credential and its revocation state from its active connection alone, also when another one
becomes active. Every revoked connection is still blocked.

**Tests.** In `server/tests/credentials.rs` of `pallas-server-core`:
`a_dead_connection_under_a_revoked_credential_does_not_revoke_its_member` and
`a_member_is_revoked_while_its_active_connection_has_a_revoked_credential`.

**Rejected.** Only skipping the inactive connections. A revoked copy of a store would then stay unmarked when its connection
became the active one.

**Cost.** One pass over the connections when a member comes online.

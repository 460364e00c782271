# New invitations end the quorum and orphan the history

Case `new_invitations_orphan_history`. Also `reinviting_revoked_voters`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** After new invitations on the same data directories, the site had no quorum, and a spare used none of the intact fragments.
- **Cause.** A member was the credential's key with the store id, and the holder id is its hash. Each new credential made the store a stranger.
- **Fix.** The store keeps its first key as its member key, in a mirrored and encrypted row. Under another credential its reports carry that key's signature over the credential's key, and it signs promises with the member key, so devices of every release verify them. A copy of the directory is the same member, and so gains no vote. A server before 0.4 knows only the credential's key. The store answers it under that key, and adopts the key once such a server relies on it and the member key is no voter.
- **Test.** `a_spare_rebuilds_after_every_device_has_got_a_new_credential`, with two tests beside it for copies and older servers.

| Rejected option | Why |
|---|---|
| Certify the old key with the new invitation | It fails for a revoked key, and for a credential, which brings its own |
| One connection for each key | One store would vote twice |
| The proof in the TLS handshake | The member key could not change while the device runs, which older servers require |

# `revoke NAME` refuses a name with two unrevoked keys

The case `replacement_phone_erases_pending_photo` issues a credential and an invitation under one name, uses only the invitation, and revokes
the name. The command refuses, so the case stops in its setup. Without the unused credential it passes.

| Option | Why not |
|---|---|
| Prefer the device that has joined, as 0.3.0 did | If the unused key is the lost one, it stays valid and a working phone is revoked for good. That is [a fixed bug](bugs/revoke-name-skips-invitation.md) |
| Prefer it only while it is absent | Most phones are absent at night |
| Prefer it if the unused key was issued first | The fleet directory has no order. A lost sheet is also often revoked only after its replacement has joined |

The refusal stays. It lists both keys with their state, so the second attempt succeeds.

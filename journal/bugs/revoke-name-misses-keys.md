# `revoke NAME` misses keys, or picks a void one

Found by models that reviewed the fix of `revoke_name_skips_invitation`. There was no script.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An administrator's unused invitation was unknown, so its working namesake was revoked | Nothing recorded it | `invite` records it beside the credential | `an_administrator_revokes_an_unused_invitation_by_name_and_never_its_namesake` |
| A device whose invitation was revoked by key still counted for its name | Only the device's own key was compared | Its invitation counts too | `a_device_whose_invitation_is_revoked_is_no_candidate_for_its_name` |
| For an absent device with a re-issued credential, the first one was revoked | The presence record had only the member key | It keeps the last valid credential | `an_administrator_revokes_the_reissued_credential_of_an_absent_device` |
| Revoking that later credential did not mark the device lost | The same | The same, which replaces the mark "readmitted" | `an_absent_device_is_listed_and_revoked_by_its_last_credential` |

Invitations are made offline, so nobody can know another signer's unused ones. The presence page stores the last credential only
from format level 4.

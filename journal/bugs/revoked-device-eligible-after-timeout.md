# A revoked device became eligible again after a timeout

Case `revoked_device_eligible_after_timeout`, found by the simulator (seeds 880000851, 880001049 and 880001173 at 359440e).

- **Symptom:** a check reported a margin of 1 with six devices, one of them revoked. That device also got new fragments
  and joined ensembles and voter sets.
- **Cause:** `Presence::set_online` cleared the revocation and relied on `authorize_device` to set it again. A device that
  answers on its old connection after a timeout is set online without being authorized. No release has this bug.
- **Fix:** only `admit_device` clears the revocation, directly before it verifies the credential. It costs nothing.
- **Test:** `a_revoked_device_stays_ineligible_when_it_answers_after_a_timeout`.
- **Wrong guess:** that audits or deletions left the manifest listing missing fragments.

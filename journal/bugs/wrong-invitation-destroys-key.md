# One start with a wrong invitation destroys the device's key

Case `wrong_invitation_destroys_key`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** After one start with a neighbour's used invitation, the device's own invitation was blocked too.
- **Cause.** The new key overwrote both copies of the old one, before any server had accepted it.
- **Fix.** A replaced credential stays in `credential-INVITATION_KEY`, and is used again with its invitation.
- **Test.** `device_works_with_its_own_invitation_after_a_start_with_another`.

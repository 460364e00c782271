# A failed `credential issue` uses up the first credential

Case `first_server_credential_lost`. Found by the model tester of power loss.

- **Symptom.** After a full disk, no credential could run `site init`.
- **Cause.** The fleet directory recorded the credential before it was saved.
- **Fix.** A failed save removes the output, and then the records. A failed `invite` removes its records too, which had made names ambiguous for `revoke`.
- **Test.** `a_credential_that_cannot_be_saved_does_not_become_the_first_server_credential`, `a_failed_invite_leaves_no_invitation_that_makes_a_name_ambiguous`.
- **Rejected.** Saving first: a crash before the record would allow two first credentials, and so two histories. A crash between the two steps still costs the site's name.

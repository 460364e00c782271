# A first start of 0.4 that committed nothing lost the member key

A model developer suspected it by reading. It was not reproduced on real processes.

- **Symptom.** A store of 0.3.0 starts under 0.4 with a new invitation, and its first commit fails or is interrupted. At the next start it is a new member, without its vote.
- **Cause.** The start replaces the credential files before the store commits the old key. The next start took the new credential for the previous one.
- **Fix.** The first credential that is replaced stays in `credential-original`, and a store without a member key takes that one.
- **Test.** `the_previous_key_outlasts_a_start_that_replaces_the_credential_and_commits_nothing`.
- **Wrong guess.** The storage cap never refuses that row. Only a full disk, an I/O error or a kill opens the window.

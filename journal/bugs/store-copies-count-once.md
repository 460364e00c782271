# Copies of one device directory count as one member

Found by a model that reviewed the member keys. There was no script.

- **Symptom.** Devices that were set up from one image, each with its own invitation, gave the site the redundancy of one.
- **Cause.** The member key and the store id are both in the directory.
- **Fix.** When a copy and its original both answer a probe, a serving server has the copy take its credential's key, and audits the original.
- **Test.** `copies_of_a_store_with_their_own_credentials_become_members_of_their_own`.
- **Rejected.** Detecting the copy on the device: a directory that was only moved, and then re-invited, would lose its vote.

# One start with another device's credential merged two devices

Case `reused_credential_merges_devices`, found by a model tester before the release of 0.4.0. One of the two was not listed,
got no fragments, and could not be revoked by name.

**Cause.** A store kept the key of its first credential for ever, and a second store with one key counts as its replacement.

**Fix.** A store follows its credential until it has promised an epoch. If two connected stores with different credentials
share a member key, the server has the one whose credential has another key adopt that, as soon as it is no voter.

**Cost.** That device counts as new, and repair replaces its fragments. The two are separated only once both are online together.

**Tests.** `a_store_follows_its_credential_until_it_has_joined_a_site` and
`a_store_releases_its_member_key_to_another_that_has_the_credential`.

**Rejected.** Counting both under one key: a set counts a key once, which is what keeps a copied store from voting twice.

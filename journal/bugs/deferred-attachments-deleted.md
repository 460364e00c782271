# Phones deleted the only fragments of deferred attachments

A model tester found it (case `deferred_attachments_deleted`). With
`--defer-attachments`, attachments were lost for good after the phones had been away for 72 h.

**Cause.** Narrowing included stripes that the server had not pulled, and garbage collection deleted whatever was
unlisted.

**Fix.** Neither touches a stripe that is deferred or whose local file is damaged. `DeletionGuard` also keeps the
unlisted fragments of a stripe whose confirmed margin is below 2f, unless the site is full. Listing them again was
rejected, because rule D1 would need a new stamp for each.

**Test.** `a_stripe_that_the_server_lacks_keeps_its_fragments_through_a_long_weekend`.

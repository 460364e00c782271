# A long weekend unlisted the fragments of all phones

A model tester found it (case `long_weekend_unlists_fragments`). After an absence
of 72 h on a site of over 208 devices, no rebuild finished, although every device was intact and connected.

**Cause.** A stripe with over 208 locations dropped all those of lost holders, whatever remained.

**Fix.** `Durability::may_replace` guards narrowing, merges and rewrites (rule D3). Lost holders are dropped only down
to 208 locations and if the confirmed ones suffice alone, or as far as a repair needs indexes. A pull that is blocked
for 2 s asks the connected devices for their inventories, which also rescues manifests of 0.3.0; that costs those
devices a read of their fragments. The report also suspected that the capacity which a holiday removes narrows stripes
too far. A test of that passed on the old code: the limit falls in proportion to the devices, so it takes only from
nearly full ones. It stays, under the predicate.

**Test.** `a_long_weekend_unlists_no_fragment_that_the_history_needs`,
`a_blocked_rebuild_finds_fragments_that_the_manifest_does_not_list`, and the seeded `archive::tests::weeks`.

# Standbys and later servers did not know the holder id of a damaged store

**Found by** a model tester, as two leads from the code. Scripted tests reproduced both.

**Symptom.** A standby prefetched nothing from stores that had ever been damaged. After a rebuild, such a store counted as
lost while it was absent.

**Cause.** A damaged store takes a new store id and keeps its holder id. Only the memory of the server that certified it had
that mapping. The next server gave the holder id to the record of the former store, which is marked as replaced.

**Fix.** The prefetcher transfers the id when the store reports. Version 4 of the presence statistics stores the mapping.

**Tests.** `a_standby_prefetches_from_stores_that_were_once_damaged` and
`an_absent_store_that_was_once_damaged_is_not_lost_after_a_rebuild`.

**Cost.** A format version. Below format level 4 the page has no mapping, so the second symptom remains there.

# Two devices with one name overwrote each other silently

Case `same_name_hides_conflict`, found by a model tester. A replacement
phone's writes over those of its namesake were `applied`, also under an outdated `if_version`.

**Cause.** Provenance identified an author by the name in its credential.

**Fix.** A producer id carries a tag of its store, so no entry needs a new field. Provenance tracks both names and
stores, and `Authorization::PermittedForStore` (format level 4) selects the second, so logged outcomes stay. Snapshots
of records get version 2; older ones are ignored until a merge replaces them, which slows the first read of a long chain
of edits. [Upgraded](own-writes-conflict-after-upgrade.md) and [copied](cloned-store-hides-conflict.md) stores needed further fixes.

**Test.** `an_author_is_a_store_and_not_a_name`.

**Rejected.** Refusing duplicate names covers neither one credential on two phones nor imports.

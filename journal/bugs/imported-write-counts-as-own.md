# An imported write counted as that of a local device

Case `imported_write_counts_as_own`, found by a model tester. A `put` over an
imported record was `applied` if the other site's device had the same name.

**Cause.** As in [same_name_hides_conflict](same-name-hides-conflict.md).

**Fix.** The same. An import has a store tag of its own, so it is foreign to devices of earlier releases too.

**Test.** `a_device_without_store_tags_owns_only_the_untagged_writes_of_its_name`.

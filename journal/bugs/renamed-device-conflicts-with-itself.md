# A renamed device conflicted with its own writes

Case `renamed_device_conflicts_with_itself`, found by a model tester.

- **Symptom.** Under a credential with another name, an `if_version` failed on the device's own earlier edit.
- **Cause.** At format level 4, a write was the author's own only if both its store tag and its name matched.
- **Fix.** The tag alone decides for tagged writes. Names still separate untagged writes, and the writes of a shared tag. The provenance has the
  names of the untagged writes separately, because a rule over the merged names would depend on how writes are grouped (rule W6).
- **Test.** `a_store_owns_its_tagged_writes_under_a_former_name`.
- **Cost.** One in 16 million pairs of authors have equal tags. The server separates them only once their outbox indexes overlap, as those of new stores do at once.

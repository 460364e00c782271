# Two stores of 0.3.0 with one name counted as one author

Cases `copies_share_tag_after_upgrade` and `upgrade_hides_namesake_write`, found by a model tester. The server [detects the copies](disk-image-hides-conflict.md).

- **Symptom.** An overwrite was `applied` and not listed: between two copies of one store of 0.3.0, for ever; and over a namesake's write that was
  logged before the first write of the upgraded store's last run.
- **Cause.** Release 0.3.0 gives a store no identity. An upgraded store derives its tag from its last write id, so that the server can find its
  untagged writes. Two copies derive the same tag. And the log was the same whether an earlier untagged write was the store's own or a namesake's.
- **Fix.** The store's first tagged write waits until the server has logged the list of its untagged producers, which the device takes from
  its receipts and its outbox. The provenance of a value names its last 16 untagged producers.
- **Rejected.** A random tag, or owning only the last producer, brings back
  [own-writes-conflict-after-upgrade.md](own-writes-conflict-after-upgrade.md), in which a conditional write has no effect. A second tag in
  the producer id leaves 4 random bytes, and a repeated id loses writes.
- **Tests.** `an_upgraded_store_tells_its_earlier_runs_from_a_namesakes_write_that_precedes_its_backlog`,
  `an_upgraded_store_owns_only_its_listed_producers_and_the_writes_before_an_incomplete_list`.
- **Cost.** One round trip and one unlisted log entry for each upgraded store. Unread own edits of one record in more than 16 runs of an earlier
  release counted as another device's, [until the limit rose](own-edits-of-many-runs-count-as-foreign.md). Before the device's oldest receipt, only the name decides.

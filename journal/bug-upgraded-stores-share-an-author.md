# Two stores of 0.3.0 with one name can still count as one author

Cases `copies_share_tag_after_upgrade` and `upgrade_hides_namesake_write`, found by a model tester. The server now [detects the copies](bug-disk-image-hides-conflict.md). The second case is open.

- **Symptom.** An overwrite is `applied` and not listed: between two copies of one store of 0.3.0, for ever; and over a namesake's write that was
  logged before the first write of the upgraded store's last run.
- **Cause.** Release 0.3.0 gives a store no identity. An upgraded store derives its tag from its last write id, so that the server can find its
  untagged writes. Two copies derive the same tag. And the log is the same whether an earlier untagged write is the store's own or a namesake's.
- **Examined, and not built.** A random tag, or owning only the last producer, brings back
  [bug-own-writes-conflict-after-upgrade.md](bug-own-writes-conflict-after-upgrade.md), in which a conditional write has no effect. A second tag in
  the producer id leaves 4 random bytes, and a repeated id loses writes. An exact fix has the device log the list of its untagged producers,
  which needs a new kind of entry and a new rule for outcomes.
- **Test,** expected to fail: `known_issue_an_upgraded_store_overwrites_a_namesakes_write_that_precedes_its_backlog`.

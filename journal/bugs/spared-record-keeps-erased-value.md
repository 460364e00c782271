# A salvaged erasure left the erased value readable

- **Found by** a model tester. Release 0.3.0 did not have it. The related lead, that uninformed writes stay, came from a model's reading.
- **Symptom:** a phone that knew of an erasure returned first, and the recovered site patched the old record. The erased value then stayed for good.
- **Cause:** the marker spared the record for the phone's write, and left the rest to a correction. The patch counted as a rival, which forbids one.
- **Fix:** one rule says which entries a marker covers: those before it in its branch, and this log's own whose authors knew neither
  of it nor of a later record. A covered entry is no rival. It leaves the value also if other rivals forbid a correction, and is then
  erased by position. The marker itself erases the covered uploads.
- **Rejected:** to erase the whole record and put the later value back. The survey would erase the later photo.
- **Tests:** `a_record_with_an_informed_write_keeps_no_erased_or_uninformed_value`, the test after it, and `recovery/spared_record_keeps_erased_value.py`.
  The simulator now requires that a salvaged marker erases the earlier values, with or without its deletion.
- **The same kind,** found by reading: devices kept their cached copies of such a record, and an offline device could write its copy back.
  A device now fetches each copy whose version is erased, and the server filters an uninformed write that follows a read of such a version.
  The tests are `a_copy_whose_version_is_erased_by_position_is_dropped` and `a_write_to_a_retained_record_loses_its_value_if_its_author_knew_only_an_erased_version`.
  A phone before 0.4 keeps its copy until it reads the record again.
- **What a model tester then found:** only the first uninformed `put` directly after the later creation was covered, and an informed deletion did not
  spare its record. Such a `put` now also covers its author's later writes, and each `put` by a reader of it. The tests are
  `repeated_saves_of_the_erased_record_after_an_informed_creation_are_erased` and the one after it.
- **Cost:** a few queries for each erased record of a salvage.

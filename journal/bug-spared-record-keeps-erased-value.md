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
- **Cost:** a few queries for each erased record of a salvage.

# A patch into a replaced object hid its conflict

- **Found by:** a model tester, with `patch_of_replaced_object_hides_conflict`.
- **Symptom:** a nurse changed a prescription's dose offline. A doctor removed the prescription, and then added one for another drug. The record
  ended with the new drug and the old drug's dose, and no conflict was listed.
- **Cause:** a member's provenance was reset when its value was replaced, so it forgot that an object had been removed. If a `put` had removed
  it, the search behind that `put` dropped every member of the new object.
- **Fix:** a member remembers the last write that removed an object from it, and the search keeps the members that a new object lacks.
  The outcomes of earlier format levels stay. The snapshots' state has a new version.
- **Cost:** adding a member that neither object had is also listed, because the old object's names are not kept.
- **Test:** `a_patch_overwrites_a_member_that_was_removed_with_its_object`.

# A salvaged erasure destroyed a later photo whose device had returned first

- **Found by** a model developer, with the seeded salvage comparison, which had to exclude the case. The simulator's seed 912000078 had it too.
- **Symptom:** a patient was erased and then registered again with a photo. After a forced recovery, the phone's outbox returned before the
  stripe with the erasure, which then erased the new record and the photo for good.
- **Cause:** the server asks what an author knew only if the log has the marker already. Otherwise nothing in the log showed it.
- **Fix:** with its question for the shared position, a device names the markers that its writes knew of. The server logs that list before it
  answers. A salvaged marker spares a record with such a write or upload, and a correction removes the older values. A marker whose plan may have
  missed such a write is planned again.
- **Rejected:** asking for each write costs a round trip each. Giving the write an origin would order it before later writes of the branch, which
  would then replace it without a conflict. Its time proves nothing, because an uninformed write can be later too.
- **Tests:** `a_salvaged_erasure_keeps_a_later_photo_that_an_outbox_has_logged_ahead_of_it` and the four after it,
  `the_list_of_informed_writes_is_logged_before_their_device_may_offer_them`, and the comparison without its exclusion. The first of these was an
  expected failure that no fix could have passed: it never created the record again, so the photo was hidden in the branch too.
- **Cost:** one small write and one round for such a device. The spared record also keeps what other devices wrote to it after the recovery. A phone
  before 0.4 sends no list.

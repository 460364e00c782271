# A salvage did not restore the deletion of a marker

- **Found by** the seeded salvage comparison, with seed 914000659. A model read the logs.
- **Symptom:** an erased record did not count as deleted, so a later attachment was listed which its branch hid.
- **Cause:** a lost stripe took the deletion of a marker's write and left the marker. The salvage logged the write again only if the marker was missing.
- **Fix:** it does so if any entry of a shared marker's write is missing.
- **Test:** `a_marker_is_salvaged_if_a_lost_stripe_has_taken_only_its_deletion`.
- **Open:** seeds 914000119 and 914000997 have the same gap and a later value of the record, so the repeated marker spares it. A query then still
  returns an erased value; by reading, it is the previous value of a conflict.

# Returned phones held a seal that none of their values led to

The simulator found it (seed 920000465 with `--floods --erasures`, on d0afe5b). Later commits changed that seed's schedule, so it passed before this fix.

- **Symptom.** Phones return, their writes are sealed on them and leave their outboxes, and a flood takes the server and the tablets. A forced recovery lacks those writes.
- **Cause.** Only the tablets held the pages of the night, so rule D3 kept every newer value from the phones until a whole repair had committed. The rule also judged the committed manifest, while the value to send had the proposed one.
- **Fix.** A seal waits for a repair of the pages that the mobile devices cannot decode, and both are published together. The rule judges the proposed manifest, so the phones are witnesses of that commit. For pages it now counts absent phones, as repair does.
- **Tests.** `the_returned_devices_know_of_a_seal_that_they_hold_before_the_first_repair`, `a_flood_after_the_first_seal_of_a_shift_leaves_both_seals_of_its_phones`.
- **Rejected.** `AcceptAndRetain` for every returning phone: phones and spares before 0.4 know no retained value.
- **Cost.** The first seal of a shift takes one more placement of small stripes.

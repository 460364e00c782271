# An erased value stayed if its marker was in a lost stripe

- **Found by** a model tester.
- **Symptom:** a forced recovery gave up the stripe of a marker. An offline phone then saved the erased record again, and it stayed after
  that stripe was salvaged. In the other order, the write was `erased`.
- **Cause:** the server logged what an outbox knew only for markers above the fork position. So any author might have known of a lower one.
- **Fix:** a device lists all its writes of the other branch, also those that knew of no marker, and a site that has lost stripes logs the
  whole list. The marker covers a write whose list names an earlier position. One that names the marker is kept.
- **A related bug,** found by reading: the branch had logged such a write as `erased`, but its outbox returned first and logged the value. Its
  rank after the marker then spared it. It is covered now.
- **Tests:** `the_marker_of_a_lost_stripe_erases_only_the_writes_whose_authors_had_not_heard_of_it` and the next one.
- **Cost:** one list for each outbox that returns to a site with lost stripes. A phone before 0.4 sends none, so its write still stays.

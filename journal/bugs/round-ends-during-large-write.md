# A suspended device never saved a large write

Case `round_ends_during_large_write`, found by a model tester. Each round of
scheduled work ended after 10 s, while a write of 6 MB was still in transit at 2 Mbit/s.

**Cause.** Only received messages counted as activity, and the server says nothing until the whole write has arrived.

**Fix.** Unacknowledged large messages on a live connection count too. The transport closes a dead one within seconds.
The cost is that the phone stays awake for the upload.

**Test.** `a_round_outlasts_the_transfer_of_a_pending_write` and
`large_message_counts_as_a_transfer_while_it_is_unacknowledged`.

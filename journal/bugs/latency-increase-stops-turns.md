# A longer round trip stopped every turn

Case `latency_increase_stops_turns`, found by a model tester. After the round trip
rose from 4 to 200 ms under light load, nothing was sealed, and backlogs and large writes stayed pending.

**Cause.** The queue estimate subtracted the shortest round trip of a connection's whole life, and the scheduler paused
for as long as the estimate was high.

**Fix.** The minimum covers two periods of 15 s, and that of the pace two of 5 minutes. Each urgency gets one turn a
second whatever the estimate. The cost is that a real standing queue receives those turns, and counts as distance after
30 s.

**Test.** `each_urgency_gets_a_turn_every_second_while_the_queue_delay_stays_high` and
`minimum_follows_a_lasting_increase_after_two_periods`.

**The other pauses.** Those for heartbeats and failed turns last at most 150 ms. Handshakes only shorten turns. A turn
in flight counts until its deadline. The pace is at most 5 s. The congestion window still uses the lifetime minimum, but
never falls below 32 KiB, and granted bursts bypass it.

# A longer round trip stopped all dial grants

Case `latency_increase_blocks_dials`, found by a model tester. After the round
trip rose from 4 to 80 ms, each connection took 16 s.

**Cause.** Admission waited without a timeout until the queue estimate of `latency_increase_stops_turns` fell below 15
ms.

**Fix.** The wait ends after 250 ms, and two dials are then granted. The cost is up to eight handshakes a second on a
congested link.

**Test.** `the_minimum_window_is_granted_although_the_queue_never_drains`.

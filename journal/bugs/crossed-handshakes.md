# A spare with two addresses stayed at 0%

Case `crossed_handshakes`, found by a model tester. After lost handshake packets,
the devices voted and answered heartbeats, but discarded every read of a fragment.

**Cause.** Each side used the connection with its own higher id, and the two sides had numbered them in opposite orders.

**Fix.** The device chooses, and the server follows (rule S10). Whenever a member gains a further connection, the server
[lists an empty page](cancelled-session-probe.md) on each, which devices of every release answer only on the one in use. The cost is one small
exchange on each connection.

**Test.** `a_spare_rebuilds_although_each_side_takes_another_connection_for_the_newer`.

**Rejected.** Following the connection of the last message would switch back and forth between clones, and a late
message would select the wrong one. Certifying only one connection would starve a clone.

# Nothing was saved for up to 50 s after a router restarted

Case `changed_source_ports`, found by a model tester. The devices had new source
ports, and the server recalled them at the old ones.

**Cause.** A voter without heartbeats sent only probes. It ignored the replies, which also reset its timer, as did the
packets of a standby.

**Fix.** A voter measures the silence of its certified connection, and answers a beacon from that address with a
keep-alive. The keep-alive waits for the beacon, so that a congested link does not close more connections than before.

**Test.** `voter_without_heartbeats_tests_its_connection_whenever_a_probe_is_answered`.

# Devices stayed offline after a server lost one of two addresses

Case `second_server_address`, found by a model tester. All devices were offline
and saved nothing, while the server answered heartbeats on the surviving connections and showed a green page.

**Cause.** The server fell back to the older connection and the device did not. A server certifies each connection once,
and a device does not dial a connected address.

**Fix.** When the connection in use ends, each side closes the others, and the device dials again (rule S10). Either
side suffices, but a server notices the loss of an idle connection only after up to 80 s. The grants of a connection
that its device has left no longer count toward the limit on large writes. The cost is one handshake for each device.

**Test.** `a_device_saves_writes_after_the_newer_of_its_connections_has_ended`.

**Rejected.** A fallback on the device would reuse the grants, turns and pace of the old session. Keeping only one
connection open would loop, because devices of 0.3.0 dial a closed address again.

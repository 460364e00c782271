# Idle devices needed 55 s to find a spare

Case `idle_device_with_standby`, found by a model tester. With a standby that
failed together with the server, idle devices noticed the loss after 55 s instead of 30 s.

**Cause.** A device multiplied every keep-alive interval by its connection count.

**Fix.** The certified connection has 25 s, and all others have 75 s. The cost is one more packet in 75 s for each
standby or second address.

**Test.** `standbys_do_not_delay_the_keep_alive_of_the_certified_connection`.

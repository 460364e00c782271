# Many large reads closed the connection

Case `send_queue_closes_connection`, found by a model tester. Eighty concurrent
reads of 4 MB from one device all failed with `offline`.

**Cause.** The test for a saturated link counts at most 320 KiB for each connection, so one device could fill its send
queue of 128 MiB.

**Fix.** A large answer is also refused with `overloaded` while 16 MiB wait for its own connection. The cost is that the
app repeats those reads.

**Test.** `connection_reports_a_backlog_before_its_queue_overflows`.

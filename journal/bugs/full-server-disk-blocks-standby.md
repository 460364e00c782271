# A server whose disk was full kept its epoch

Case `full_server_disk_blocks_standby`, found by a model tester. Every seal
failed until the tail had filled the devices. The standby did not take over, and the page blamed the devices.

**Cause.** The batch log reused its free pages, and a failed seal was repeated without a limit.

**Fix.** Three I/O errors in a row of a seal, a manifest or the update of the local files end the epoch, and the page
names the error. Other failures do not, because the next server would have them too. The cost is that a lone server with
a full disk saves only in short intervals.

**Test.** `server_that_can_append_batches_but_cannot_write_a_seal_steps_down`.

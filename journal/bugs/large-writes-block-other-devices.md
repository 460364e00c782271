# The large writes of one device held those of another

Case `large_writes_block_other_devices`, found by a model tester. Beside an upload
of 80 MB, a write of 70 kB from another device waited for 40 s.

**Cause.** At 32 MiB of unsealed batches, the bulk writes of all devices waited for a seal.

**Fix.** Beyond 32 MiB, a device may go on while its own unsealed bulk data is below a third of what the tail lacks of
64 MiB. The cost is that a spare may have to recover a tail of up to twice the size, if many devices upload at once.

**Test.** `a_large_write_is_saved_while_those_of_a_busier_device_wait_for_a_seal`.

**Slow uploads.** A model found by reading that three slow uploads of 16 MiB took all 48 MiB of grants. After 15 s a grant now
counts only by an eighth, so uploads may take up to 384 MiB of memory. The test is
`three_slow_uploads_delay_another_for_a_bounded_time_and_memory_stays_bounded`.

**Not changed.** The limit on the uncompressed size of the tail is still shared by all devices.

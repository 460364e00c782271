# Continuing an upload saved a corrupt attachment

Case `binding_append_retry_corrupts`, found by a model tester. After a failed
`append_bytes`, bytes were stored twice.

**Cause.** The reported offset did not count the buffer, which some failures kept.

**Fix.** A failed or cancelled call changes nothing, and the offset counts the buffer.

**Test.** `an_upload_continues_at_its_offset_after_each_cancelled_call`.

**Rejected.** Clearing the buffer on failure: a coroutine can be cancelled before the library sees the call.

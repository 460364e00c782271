# The bindings lost entries and hid partial lists

Case `binding_feed_loses_cancelled_entry`, found by a model tester. A timeout around
`next_entry` lost entries. In `binding_partial_attachment_list`, a page lacked `is_complete`.

**Cause.** UniFFI discards the result of a cancelled coroutine, and the page type omitted fields.

**Fix.** Each feed waits asynchronously and takes its item synchronously. The pages have the fields.

**Test.** `python_app_works_through_a_rebuild`.

# A change stream that was reopened after a forced recovery skipped changes

Found by a model, by reading. **Partly open.** The stream ended with an error, but a client that reconnected with its
`Last-Event-ID` continued at that position of the new branch.

**Fix.** The error event has an id that is refused. The test is `an_error_replaces_the_last_event_id`.

**What remains.** A stream that was closed during the recovery. Its request equals a valid one of the new branch, so no device can tell them apart.
A cursor that names its branch would, but it changes the type of every position that apps store.

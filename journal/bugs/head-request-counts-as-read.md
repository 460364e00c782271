# `HEAD` and failed downloads hid conflicts

A model developer suspected it by reading, and tests on real processes reproduced it.

- **Symptom.** After a `HEAD` of a record or list, or a download that ended with 416 or 503, the app's next write replaced another device's value as `applied`.
- **Cause.** The router answers `HEAD` with the handler of `GET`. A download marked the descriptor as seen before it read a chunk.
- **Fix.** `Device::defer_reads` collects the versions of an answer until its caller records them. `HEAD` never does, and a download does so with its last chunk. Reads of attachments record nothing if they fail later or hide the descriptor.
- **Tests.** `a_head_request_does_not_count_as_a_read`, `a_download_that_fails_does_not_count_as_a_read`.
- **Limit.** In Rust and the bindings, `get_attachment` gives the app the descriptor, and so counts as a read.

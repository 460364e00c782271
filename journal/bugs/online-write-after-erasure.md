# An online device's write after an erasure lost its value

Case `online_write_after_erasure`, found by the model tester of "Erasure and backups". It also made
`erasure::a_spare_completes_an_interrupted_erasure` fail in 6 of 120 runs, with twelve at a time on two cores.

**Symptom.** After `pallas erase` had reported the erasure, a device that was online throughout wrote the record again. The
write was saved with the outcome `erased`, and without its value.

**Cause.** A write takes effect only if its device had received the notice of the marker. Nothing waited for that notice.

**Fix.** `begin_erasure` asks each connected device which marker its next write would know of, and returns once all have
confirmed, or after 10 s with the names of the others. A device whose connection closes meanwhile stays on that list, because
it may still report `online`. The question is `AskKnownErasures` with a reserved producer. A new message would have left out
phones of 0.3.0: they answer this one without a position, which shows that the link has carried what followed the notice.

**Cost.** One round trip to each device for each erased record, and 10 s if a device has just vanished. Salvaged markers
have no such wait, since nobody is told of them.

**Tests.** The test above, unchanged; `a_device_is_asked_until_it_confirms_the_marker`;
`a_device_confirms_a_marker_only_after_its_notice`.

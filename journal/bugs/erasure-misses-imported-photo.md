# An erasure misses the photos of an unfinished import

Case `erasure_misses_imported_photo`. Found by a model tester of the operator's tools.

- **Symptom.** `erase` reported success, and the chunks stayed for ever.
- **Cause.** An import commits the descriptors last, and until then nothing linked the chunks to their record.
- **Fix.** The import writes an upload's progress record before its first chunk, as a device does. It costs one write for each attachment.
- **Test.** `an_erasure_finds_the_attachments_of_an_interrupted_import`.

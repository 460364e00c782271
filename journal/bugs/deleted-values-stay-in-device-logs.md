# Erased values stayed in the files of a device's log

Case `deleted_values_stay_in_device_logs`. A model tester suspected it by reading, and a unit test reproduced it.

- **Symptom.** The encrypted bytes of deleted tail fragments, outbox rows and cached records stayed in live files, on a quiet device for ever.
- **Cause.** A deletion only appends a tombstone, compaction skips a segment with little garbage, and a recycled file is only renamed.
- **Fix.** A scrub overwrites outdated values, spares and the ends of recycled files with zeros, a minute after each start and then hourly. It first syncs the main log and the marker, so that a zeroed value cannot pass for a torn append.
- **Cost.** The first pass reads the store once, and later ones the files that have changed. A pass writes at most the garbage and the spares.
- **Test.** `a_scrub_leaves_only_current_values_and_loses_none_if_it_is_interrupted`.

Zeroing at each deletion would double the flash writes of ensemble members. An erasure cannot be the trigger, because its fragments
are deleted at unknown later times. Deleted files and the flash's own spare blocks are out of reach.

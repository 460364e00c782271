# An erasure is blocked by a staged merge, or waits for each segment

Case `erasure_waits_on_full_devices`. Found by the simulator at commit ce0d7cc, with seeds 310313148 and 311919261, and 313811183 with `--erasures`. A model read the traces.

- **Symptom.** On a nearly full site, an erasure did not complete, or took two minutes for each segment with a version of its record.
- **Cause.** A staged merge that waited for an absent device kept the space that the rewrite needed, for up to a week. And each step restarted the wait for full devices.
- **Fix.** A rewrite that fails, or finds too few devices with space, drops the staged merges. No merge starts until the erasure is complete, or for one presence slot. The wait begins once for each erasure.
- **Cost.** A dropped merge is repeated later.
- **Test.** `a_rewrite_takes_the_space_of_a_staged_merge` and `the_versions_of_one_record_wait_for_full_devices_only_once`.
- **What failed.** The first tests of both passed without a fix: one left enough space beside the merge, and the other erased different records, whose rewrites wait at the same time.

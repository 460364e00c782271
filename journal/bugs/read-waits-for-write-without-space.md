# A read times out while an own write waits for space

Case `read_waits_for_write_without_space`. Found by the simulator, with seed 770029232 at commit 38e654e. A model read the trace.

- **Symptom.** On a full site after a forced recovery, one device's reads of a record, and of the changes, ended with `timeout`.
- **Cause.** The log had a later write of that device but lacked an earlier one, which waited for space. No overlay can add a write before another, so the device repeated each read.
- **Fix.** While the site is full, such a read answers `restoring` at once.
- **Test.** `a_read_is_refused_at_once_while_an_earlier_own_write_waits_for_space`.
- **Open.** The read still has no answer until the site has space, although other devices' reads do (`a_full_site_serves_a_read_of_a_record_whose_write_waits_for_space`, expected to fail). The simulator requires that read and is unchanged, so such a seed still fails.

# After one stall of its disk, a standby never prefetched again

Case `standby_stops_prefetch_after_disk_stall`, found by a model tester before the release of 0.4.0.

**Cause.** Only a won election ended a disk fault, and a standby with a fault does not prefetch.

**Fix.** The fault ends 40 s after its last occurrence. A disk that still hangs is reported every second.

**Test.** `a_stall_of_its_disk_is_no_lasting_fault_of_a_standby`.

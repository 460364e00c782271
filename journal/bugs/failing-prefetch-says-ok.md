# A standby whose disk could not hold the history said "ok"

A model found it by reading.

- **Cause.** The prefetcher logged its errors, but the status had only those of the archive.
- **Fix.** After three failed passes in a row, the status has the disk fault, until a pass completes. The first two are repeated after 2 s.
  The election is not affected.
- **Test.** `a_standby_whose_disk_cannot_hold_the_history_reports_a_fault_until_it_has_space`.

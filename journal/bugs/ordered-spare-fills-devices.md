# A spare under an order fills the devices with its own copies

Case `ordered_spare_fills_devices`. Found by the simulator, with seed 312212795 at commit ce0d7cc. A model read the trace.

- **Symptom.** A forced recovery stayed `restoring` after enough devices had got space, and its status named no cause.
- **Cause.** Each change of the ensemble left a copy of the tail on the devices that had space. Copies were deleted only after a commit, which under an order must have the restore point.
- **Fix.** An order names one process and an unused branch, so that process deletes the branch's copies until it has proposed one. While a copy waits, the status reports a shortage of `records`.
- **Test.** `a_spare_under_an_order_deletes_its_own_abandoned_copies` and `the_status_reports_a_shortage_while_a_copy_waits_for_space`.
- **Not changed.** The simulated operator adds no space during a forced recovery, so a seed in which fewer than five devices can take the copy still fails.

# A spare with the disk of a rehearsal passed for a standby

Case `rehearsed_spare_never_takes_over`, found by a model tester.

- **Symptom.** Its page said that it would take over. When the server died, it asked for the rehearsal's devices.
- **Cause.** A disk binds its server to its branch, but a refusal from a device of any branch made that server a standby.
- **Fix.** It has a fault, with the remedy, from such a refusal until a device of its own branch connects or it gets an order.
- **Test.** `a_spare_with_the_disk_of_a_rehearsal_has_a_fault_until_a_device_of_that_branch_connects`.
- **Rejected.** Following the devices: the server cannot tell a rehearsal from a real recovery whose devices are away.
- **What remains.** It probes every 20 s, so the serving server lists it under its standbys for 6 s each time, and `check` does not see its fault.

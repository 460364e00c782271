# `CancelReads` left the server on the wrong connection

A model developer suspected it by reading, and a test of the server's state machine reproduced it.

- **Symptom.** A device with two connections voted, but stored no fragment. A seal that needed it never finished.
- **Cause.** The probe of rule S10 was a read, and the device's transport discards the answers to reads on `CancelReads`. No probe is repeated.
- **Fix.** The probe lists the empty page after the last fragment. Every release answers that, and no cancellation covers it.
- **Test.** `a_cancellation_of_reads_does_not_leave_the_server_on_the_unused_connection`.
- **Cost.** The probe has the priority of bulk data, so it waits behind the fragments that are queued on its connection.

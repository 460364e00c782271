# One stalled device blocked an election

**Found by** a model tester, as a lead from the code. A scripted test reproduced it.

**Symptom.** A spare with a quorum never served if one device stopped answering after its first report.

**Cause.** A candidate asks one device for the newest value, and waited for as long as that connection was open.

**Fix.** The request times out after 4 s. The next goes to a device with the fewest timeouts.

**Test.** `a_spare_asks_another_device_for_the_value_if_the_first_stalls`.

**Cost.** A congested link may carry a value twice.

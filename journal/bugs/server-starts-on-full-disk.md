# A server or spare exited at its start on a full disk

A model found it while testing the timed bursts. The spare exited with an error that its log, on the same disk, could not
hold, so the staff card's steps showed no page and no cause.

**Cause.** Creating the data directory's binding or the record store's directories was fatal on any error.

**Fix.** While the error is a lack of space or inodes, the server answers HTTP with the cause, and opens the directory again every
second. It claims no epoch meanwhile.

**Test.** `a_spare_on_a_full_disk_shows_the_cause_and_rebuilds_once_there_is_space`.

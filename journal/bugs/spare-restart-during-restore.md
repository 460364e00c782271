# Devices saved nothing for 75 s after a restoring spare restarted

Case `spare_restart_during_restore`, found by a model tester. Without broadcast, devices
other than voters stayed in `restoring` although the spare served again after 4 s.

**Cause.** A device tripled its keep-alive interval while the site was restoring.

**Fix.** The interval of the certified connection no longer depends on the state of the site. The cost is 24 instead of
8 keep-alives a second from 600 idle devices during a rebuild.

**Test.** `standbys_do_not_delay_the_keep_alive_of_the_certified_connection` covers the one rule that remains.

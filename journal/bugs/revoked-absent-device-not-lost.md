# A revoked device that stayed away counted as redundancy

A model tester found it (case `revoked_absent_device_not_lost`). It was
stable and not lost for 72 h, and its storage counted.

**Cause.** The mark was set only on a connection, and each epoch cleared it.

**Fix.** Each epoch derives the marks from the revocations and the logged enrolments. Version 3 of the presence page
stores what cannot be derived: the members that were admitted again, and those that a recovery order gave up. At a lower
format level, a readmitted member counts as revoked in a new epoch until it connects.

**Test.** `an_absent_device_is_lost_once_its_key_or_invitation_is_revoked_and_after_a_rebuild`,
`the_fragments_of_revoked_devices_count_for_nothing_in_a_check`,
`the_next_server_knows_which_absent_devices_are_readmitted_or_given_up`.

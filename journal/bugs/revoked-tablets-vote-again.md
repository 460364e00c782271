# Stolen tablets became voters again

A model tester found it (case `revoked_tablets_vote_again`). At night the voter
set was filled up with two revoked tablets, and one more loss blocked the rebuild.

**Cause.** Padding preferred the highest weekly availability, and only connected devices were marked as revoked.

**Fix.** Revoked members rank last. An absent device displaces a member only if its absence is under four times the
longest that it has returned from, which also excludes destroyed tablets.

**Test.** `tablets_that_have_vanished_do_not_fill_up_the_voters_at_night`,
`a_revoked_voter_gives_way_to_an_absent_phone`.

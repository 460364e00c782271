# Returning phones overwrote their only usable register value

A model tester found it (case `returning_phones_lose_their_manifest`). A
flood within 30 s of a restart lost the whole history, although the phones held it.

**Cause.** They became witnesses of a value whose manifest only the tablets held, and repair waited for the outboxes to
drain.

**Fix.** The root and the pages are repaired during that period too. Until then, a returning device that has a value
gets no newer one. That includes a voter, and any device with an older value while a spare lacks the statistics.
A voter gets a proposal only if the others are no quorum, or have not committed it within 1 s: repair itself needs commits.
Such a voter [retains its older value](needed-voter-loses-its-value.md).

**Test.** `returning_devices_keep_their_value_until_they_hold_the_newer_manifest`, and `server/tests/returns.rs` for voters.

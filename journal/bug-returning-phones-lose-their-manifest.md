# Returning phones overwrote their only usable register value

A model tester found it (report "Imports, uploads and second disasters", case `returning_phones_lose_their_manifest`). A
flood within 30 s of a restart lost the whole history, although the phones held it.

**Cause.** They became witnesses of a value whose manifest only the tablets held, and repair waited for the outboxes to
drain.

**Fix.** The root and the pages are repaired during that period too. Until then, a returning device that has a value
gets no newer one. A voter still does, and so does a device that connects before a spare has read the statistics.

**Test.** `returning_devices_keep_their_value_until_they_hold_the_newer_manifest`.

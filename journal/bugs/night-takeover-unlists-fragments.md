# A takeover at night unlisted the absent phones

A model tester found it (case `night_takeover_unlists_fragments`). 30 s after
the takeover the manifest lacked the phones, and the next spare waited for ever.

**Cause.** The server had [lost the statistics](standby-loses-presence-statistics.md), and took unknown holders for
[lost](long-weekend-unlists-fragments.md).

**Fix.** Beside those two fixes, an unknown holder may return until the statistics are 60 days old.

**Test.** The tests of both entries; `archive::tests::weeks` has such takeovers.

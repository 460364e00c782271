# A stripe ran out of fragment indexes

A model tester found it (case `fragment_indexes_exhausted`). On a site of 240
devices, the third set of stable devices could not rebuild it.

**Cause.** Repair silently omitted the holders for which none of the 256 indexes was free.

**Fix.** Narrowing frees as many indexes as the planned repair lacks, under rule D3: those of lost holders first, then
those of the fullest devices.

**Test.** `new_stable_devices_get_the_indexes_of_spread_fragments`.

# One slow clock made fresh data look old

Case `erase_trusts_one_slow_clock`, found by the model tester of "Backup, forced recovery, salvage and erasure".

**Symptom.** With one device a year behind, `--older-than 90d` erased a photo that it had just deleted, and the sweep its new
upload.

**Cause.** An entry's time was the median of its neighbours' clocks, also if its author was the only neighbour.

**Fix.** The time is the later of the entry's own and the median of the next writes of at least two other devices. Earlier
neighbours no longer count: on a quiet site they may be months older. The cost is that a site with fewer than three writing
devices erases attachments only with `--older-than 0s`.

**Test.** `an_age_needs_the_later_writes_of_two_other_devices`.

# A merge left the history on the tablets alone

A model tester found it (case `merge_leaves_history_on_tablets`). A flood 40 s
after a long weekend destroyed more than half of the sealed records.

**Cause.** Lost phones no longer counted for what the inputs of a merge survived. Returning phones deleted their
fragments once no repair ran, also when repair had only run out of budget.

**Fix.** Rule D3 counts every holder that may return. A stripe that depends on the stable devices is repaired outside
the budget, and returning devices delete nothing while such a repair is possible. If all phones leave for good, merges
and erasures of their segments wait until they are revoked or replaced, or for 60 days. The first version also waited
for devices that a recovery order had given up, and stalled an erasure in
`a_salvaged_erasure_applies_to_an_older_backup`.

**Test.** `a_merge_in_a_long_weekend_leaves_the_history_on_the_phones`,
`returning_phones_get_what_only_the_tablets_hold_outside_the_repair_budget`.
`no_merge_lowers_a_margin_while_storage_is_scarce` covers a related exception, under which half of the margin sufficed.

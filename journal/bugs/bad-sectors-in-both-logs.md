# A bad sector in each log kept a device's store closed

Case `bad_sectors_in_both_logs`, a documented limit that a model developer had recorded.

- **Symptom.** The device neither saved its outbox nor voted again, although each row had an intact copy.
- **Cause.** Only a whole log proved that no mirrored row was hidden.
- **Fix.** Each commit record has a digest of the mirrored rows. If the rows of both logs together match it, each has a readable value, and the marker shows no later write, the sectors count as damage. The device takes a new store id, because they may hide a last vote.
- **Cost.** 8 bytes for each commit record.
- **Test.** `a_bad_sector_in_each_log_closes_the_store_only_if_both_hide_the_same_commit`, for every pair of sectors.

If both copies of a row are hidden, the store stays closed: giving the row up would drop a pending write whose bytes may be intact. It
also stays closed if 0.3.0 wrote the last commit. Comparing the commit numbers around each gap needs no format change, but fails for
compacted segments, which are in key order. A digest in the marker would be outdated after a power loss.

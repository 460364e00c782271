# A salvage omitted a large write whose chunks the restore point divided

- **Found by** a model tester, who paused a phone during a write of 1 MB and then forced a recovery from that phone.
- **Symptom:** the saved write never returned, although the returning devices had all its batches. Nothing was reported.
- **Cause:** the quarantined extents started at the first undecodable batch, so the salvage never read the first chunks.
  The same mistake elsewhere: after a missing batch, chunks were reassembled only if they arrived in order.
- **Fix:** the extents start after the last batch without an unfinished write. The replay already aligns positions that the log
  shares. After a gap, each batch is decoded together with the adjacent chunks.
- **Tests:** `a_large_write_is_salvaged_if_the_restore_point_is_between_its_chunks`, `the_chunks_of_a_write_after_a_gap_may_arrive_in_any_order`.
- **Cost:** a salvage reads the first chunks of one write again. A loss report of 0.3.0 or earlier keeps its extents.

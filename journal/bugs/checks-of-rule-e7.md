# The simulator's checks rejected erasures that rule E7 requires

Six seeds reported that a salvaged marker, or a survey, had removed a later write. For each, the question was whether
that write's author knew of the marker. The seeds belong to the builds of the day of 0.5.0; later schedules differ.

| Seed | Trace | Verdict |
|---|---|---|
| 644060667, `--relay --erasures --floods` | The record's last marker was appended and never served, so no device knew of it. Two devices had offline `put`s that named only the marker before it, and went on saving that record in the new branch. The purge restored an earlier `put` of another device. | Check: it allowed only the last own `put` to be restored, and did not cover a write that follows its device's covered `put`. |
| 6200042, all seven flags | The marker was never served. A device's `put` follows its own two covered ones. | Check, as above. |
| 642270888 | The device was last told of position 178 of the old branch, and the marker is at 236. Its `increment` edits its own covered `put`. | Check, as above. |
| 644030538 | The devices are of release 0.4, and the author of the creation had missed the marker. | Check: it did not read the markers that such devices state. With that fix, the same trace passes. |
| 644050579, `--on-demand --uploads --erasures --rekeys` | The deletion is the device's own deferred end of an upload. The record has no erasure. | Check: it took that write for the server's. With that fix, the same trace passes. |
| 642262686 | A device that knew all three markers began an upload in the new branch, which had only the first. The second was salvaged, and a survey erased the progress record. The device had cancelled this upload, but an unfinished one is erased in the same way. | **Product, [open](../open-bugs.md).** The check is unchanged. A finished upload stays. |

**Fix.** `follows_own_covered_put` covers an edit of the device's own `put` that had missed the marker. It covers a later
`put` only if no other branch has served the marker, because that `put` may otherwise be an informed creation. A correction
may restore an earlier `put` if all later own writes are covered in these ways, and those must then be erased.

**Limit.** The simulator does not record which markers were announced to a device. So the check also accepts the erasure of
such an edit if its device learned of the marker between the `put` and the edit.

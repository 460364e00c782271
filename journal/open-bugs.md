# Open leads

The README has the reproduced bugs, and [remaining-limits.md](remaining-limits.md) those that no fix can remove. Models found
these by reading or saw them once, and none has a test.

- On a standby of a server of 0.4 below format level 4, `pallas backup` writes into an empty mount point with a warning, and `backup_dir` into one with stray files. Batches that 0.3.0 logged have no checksum for a first backup.
- A spare waits if other apps have filled the disks of nearly all devices. The [patch of 0.3.0](../experiments/timed-bursts/run) has a
  preallocated reserve for that.
- After an adoption, an offline device may still hide the record's attachments. A spare of 0.4 ignores a closed branch.
- A branch of level 5 is salvaged only once 7 devices of 0.5 have connected, and the status does not say so.
- `check` cannot see a spare that is off, nor silent damage before an audit ([status-limits.md](status-limits.md)).
- A large upload can take the unreserved space, so that a growing subscription is dropped.
- A device that took part in a forced recovery does not wait for its own saved write.
- `salvaged_attachment_conflict` blocked once in five runs on an overloaded machine.
- A subscription still stops if reads bring over 4% of the cap while the outbox is full, or a new record on a full disk.
- An upload of 0.3.0 of a multiple of 256 KiB can be published again, and the retry of any other is refused.
- Once, offline and with a cap of 3 MB, a pending `put` of a deleted record made a partial list show the device's own upload, which another device had replaced before that deletion.
- A snapshot of a running process is not detected as a copy.
- A blind `put` over the later record of a retained one is erased, also if its author saw that record in the history.
- Two orders [share a branch](bugs/two-orders-share-a-branch.md) in 1 of 16 million cases.
- A device from a rehearsal fences the real site.
- A fork's later enrolment may take an invitation from its earlier owner.
- After an update by a standby of a later epoch, `--verify` misses the loss of the earlier value with the unsealed writes.
- A cached row of 0.3.0 gives a false conflict if its own edit is older than the last 10,000 receipts. If the app has read its deletion on 0.3.0, its photo stays available offline.
- If fragments have taken the reserve for seals, a subscription that has outgrown a small disk stalls the others.
- An old disk without room for the manifest blocks a rebuild, and a standby deletes no older copy.
- If a backup is 32 server starts older than the loss, its unsealed writes count as another branch's, so an offline edit that relies on one conflicts.
- After an erasure by a server before 0.4, an offline deletion of an attachment that was never saved can remove that of a later record with the same id.
- `revoke NAME` misses a former invitation under another name if the device was invited again before 0.4, or has a credential from `credential issue`.
- A history that a release before 0.4 imported in three or more chunks can make a replaced attachment look old.
- If a site is too full for the origins of a restored tail, and its server dies after the first seal, that tail keeps its wrong outcomes.
- When a rebuild frees an older copy on a full disk, `has_safe_margin` trusts holders whose fragments of records have silent damage.
- In the camp, [photos are placed at 0.2 MB/s](where-the-time-goes.md#the-camp-under-full-seed-64103) while 62% of the airtime is idle, and the writes behind them wait. It has no smaller reproduction.
- In the camp, 700 first loads took over 600 s in four of nine set-ups, on a server of 5 cores whose disk had no space for decoded blocks. The others took 6 to 9 minutes.
- Two concurrent answers may show different versions of a record that the app has never read. If a full store takes only the higher one's marks and the device restarts, a later `put` could miss its conflict.
- `follows_erasure` takes `UNMATCHED_VERSION` for a version from after the erasure. Only a write without a known marker gets there, and no path to both is known.
- Two relay copies of one author's uploads of the same name list the first as a conflict.
- Once, a device answered 404 for a photo with a current version, saying that a chunk was erased, and returned it 7 s later.
- A drill passes on a deposed server with nothing sealed. A former primary's export may include discarded batches.

No fix was tried for these known issues:

| Case | Reason |
|---|---|
| `a_second_salvaged_erasure_keeps_an_unfinished_upload_that_follows_the_first` | Seed 642262686 ([verdicts](bugs/checks-of-rule-e7.md)). `covers_record` finds an unfinished upload only through the lists of informed writes, and a device states its `earlier_markers` only with the creation of a record. It would have to state them with an upload, or the server would have to scan the collection's progress records |
| `unlogged_content_is_deleted_if_it_fills_one_of_five_devices` | Such content is deleted only after a publication, which needs space on five devices. The status reports the shortage. Two of 47,500 simulator seeds (642242530 and 643971425, rule B4) |
| `a_spare_that_lacks_the_root_names_its_holders` | Phones of 0.4 decode a site state of level 5, so it can have no further section. The voters would need a new record with those names |
| `a_full_site_serves_a_read_of_a_record_whose_write_waits_for_space` | An answer does not say whether it includes a write in the gap, so an overlay could apply an increment twice |

[link-slow-window.md](link-slow-window.md) says what stands in the way of slow hidden stations.

Gaps in the checks: only a simulated test bounds the bytes that an old disk downloads; the real one bounds those that it writes. The salvage comparison requires equal lists of conflicts only if the sources return together, and its writes have no envelopes. The simulator treats keyless markers as equivalent.
- In one simulator seed with a flood, erasures and a rekey, a purge logged an edit again as a conflict under a derived id, and the checker reported it as not issued. `register_repeated_change` found no original. A changed schedule lost the seed, so it is unknown which of the two is wrong.
- Simulator seeds 640900558 and 640900655 (`--relay --erasures --floods`, at 7d3444fa) failed the check of corrections. They look like the [gaps in that check](bugs/checks-of-rule-e7.md), but were not replayed with its fix.
- `fleet status` does not notice a rekey that headquarters has signed and the site has not applied, unless the site knows the revoked server.
- A survey's deletion of an erased descriptor can turn a later background upload of that name into a listed conflict.

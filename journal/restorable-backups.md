# A backup that is shown as current can be restored

In 0.2.0, a backup went to the server's own disk once its disk was unmounted, and one write during an `rsync` left
headquarters without a value file. Every page stayed green.

## Slow and interrupted copies

| Option | Result |
|---|---|
| A command that copies under the backup's lock | Rejected: it stops updates for hours, and staff use what they have. |
| A fixed name for the value file | Rejected: the copy gets a new value and an old list of stripes. |
| Keep every state for a day | Rejected: up to 1.7 GB of value files and small stripes at the writer's 20 kB/s, and every base segment. |
| Keep each state for 10 minutes, and one per hour and per day for two periods | Chosen: at most four older base segments besides the recent states, which a first copy must also send. |

An erasure must reach the backup, so it deletes the checkpoints. No layout then protects a copy against one
`rsync --delete-after`, so the manual runs a pass without deletion first. The first version also deleted them at each
restart, because a server without an epoch cannot read its erasures. The power-cut runs showed that, with 13 value files.

A partial copy looks exactly like a backup that has lost its newest files, and the latter must not export an older state
with exit code 0. A witness file that sorts after its value helps only with rsync's order. The label therefore names the
original directory's inode and creation time, which no copy preserves.

## The destination

| Option | Result |
|---|---|
| An id file that a command writes to each disk | Rejected: a new disk or a spare needs an engineer. |
| Refuse the server's own file systems | Rejected: `/var/backups` is a valid source for rsync. |
| Remember whether each path was on the server's disk, and accept any other file system | Chosen. A spare remembers nothing, so `/media` and `/mnt` must never be on the root file system. |

## A spare without `backup_dir`

A record in the log would shift positions and appear in every change feed. The register value cannot change while phones
of 0.2.0 hold it. The presence page is rewritten hourly anyway, so it carries the backup's record, and the wall clock for
the devices' real absence.

## FAT32

A directory holds about 10,900 of these names, or 2.9 GB of photos. Moving all stripes into subdirectories would resend
existing backups, and hide new ones from a spare of 0.2.0. Only the stripes beyond the first 2,000 go there, which allows
700 GB by calculation. A backup of 2 MB was written, repaired and exported on a FAT32 image under FUSE.

## Checks

- 20 power cuts on a virtual machine that drops unsynced writes, under a load of records and photos: 14 during
  `pallas backup` and 6 with `backup_dir`. Each backup verified and exported every write that it had claimed, up to 1,763.
  That machine makes all renames durable at any fsync, so a missing fsync of a directory would not show.
- In 3,000 simulator seeds with `--floods`, 813 sites continued from a backup, without a violation. Two other seeds stalled.

## A full disk

The first version deleted the previous state if the new one fitted only in its place. A fire or an unplugged disk during that update
left no backup at all. The previous state now always stays, and the error names the missing bytes. Stripes of the two states cannot be
exchanged one by one, because a merged segment shares none with its inputs.

## The high-water mark

The mark had no fsync, so a power loss and then damage to the end of the batch log shortened an export silently. It is now synced after
each batch and before its writes are confirmed. That adds an fsync on the server, which runs beside the round to the ensemble.

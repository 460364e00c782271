# Witnesses, and what a recovery order gives up

**Adds to the first design's rules R1 and R2** (witnesses), **and to its forced recovery** (lost stripes, rollback).

## Problem

A flood that destroys the server and the charging tablets takes every voter, and with them every copy of the register
value. The phones hold all sealed stripes, but nothing tells a spare where the manifest is.

## Options

| Option | Verdict |
|---|---|
| Send each value to every device | Not built. The smaller membership alone, sent to 600 devices at once, overflowed the link's queue by 2,000 to 5,000 packets. |
| Scan all devices for manifest roots | Not built. A root does not show whether it was committed, and the extents and revocations would be lost. |
| Witnesses (chosen) | Each value also goes to 12 random online devices that are not voters. A new manifest root waits up to 2 s for 3 of them. |

## Why it is safe

A witness accepts a value as a voter does, but counts in no quorum. In an ordinary election it can only show a candidate a
proposed value, which rule S3 lets it adopt from any device. Waiting for witnesses only delays a commit.

Outboxes are released after that commit. So a surviving author's write is in its outbox, or under a root that a witness
holds. This fails if no witness answers within 2 s and the flood follows before one does; the loss report covers that case.

## Later additions

- **Lost stripes.** At first an order covered only voters and the tail, so one lost stripe blocked a site for ever. One
  order for "whatever is missing" would have had headquarters sign away sealed data unseen. An order therefore names
  stripes by hash, and a spare without a quorum may need two rounds.
- **Rollback.** At night the newest root may be on tablets only, while a phone witnesses its value. The forced epoch's
  first commit then overwrote the older values on the phones, whose manifests were intact. That commit now waits until the
  root is read, and a further order can select an older value.
- **No salvage of stripes.** Putting a stripe back would change the past under writes whose outcomes were decided without
  it, and could repeat a write that an outbox had supplied again. Its fragments are kept, but no command reads them yet.

## Evidence

`pallas-sim --seeds 0..8000` found no violation, with a forced recovery in 403 seeds and salvaged batches in 216. The
simulator never waived a predecessor, and was written before lost stripes and rollbacks. Scripted tests cover those three,
and `flood_loses_no_sealed_write_and_no_write_of_a_surviving_author` runs the flood on real processes.

## Fragments that an old manifest lists

After a recovery from a backup, `pallas check` passed on fragments that the surviving devices had deleted, because its probe reads only
each holder's newest fragment. Auditing only the devices that arrive from an older generation would be forgotten at the next server
start, and a persistent mark needs a new format. On a site that has had an order, each epoch therefore audits every holder before its
fragments count. That is the daily audit once more: an estimated 5 kB of traffic for each device.

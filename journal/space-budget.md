# One space budget for a site

[The ledger](space-ledger.md) has replaced the thresholds of this design.

## Problem

0.1.0 promised space that it did not have. Each of these was reproduced on real processes:

| Case | Cause |
|---|---|
| A spare stayed at "100% done" | S6 copied the tail from the first batch with fewer than k + 2f holders in reach. After two losses on 7 devices that is often the whole tail, copied onto devices that already hold it. |
| Full outboxes never drained | An outbox could take all free space, a seal needs some, and only a seal empties an outbox. |
| One 16 MB write or the 96th photo stopped all writes | Batches are saved in order, and admission did not know the members' free space. |

The simulator had only unlimited space or none, and lifted every limit before it required progress.

## A rebuild without free space

| Option | Verdict |
|---|---|
| Reserve a second copy of the tail | Not built. It halves the tail, and each spare that dies before its commit leaves another copy. |
| Give the old members the fragments that they lack | Not built. It is idempotent, but an ensemble of 5 that lost 2 needs new members, and so extents with a growing member list. |
| Delete the copies of earlier candidates first | Unsafe: a minority may hold a value that lists them, and a later candidate may adopt it. It needs an extra commit. |
| Copy only what is not known to be saved (chosen) | A saved batch had w holders, which is all that promise 1 asks. Each batch now names the last saved one, so at most the replication window is copied. A seal follows at once if a batch is short of holders. |

The reserve is 3% of the cap and at least 256 kB. It is taken from the free space first, so it is there again after a spare has used it.
A disk with no free byte at all has no reserve; a rebuild then needs space only if a batch was in flight.

## Admission

The device protects the room for a seal, because the server cannot stop an outbox from growing after it has admitted a write. The server
computes the largest seal from the devices with the most room, not from their sum: a stripe needs k + 4 distinct holders. Sizes are
compressed ones. Raw sizes would be a safe bound, but would refuse a compressible 10 MB write that needs 100 kB.

Promise 4 forbids a device's small write to overtake its own photo. So the device refuses bulk data (at 15% left) before the server stops
admitting it (at 8%).

## Wrong guesses

- The first version called a site full only if a write waited for admission. Seed 13460 of 14,600 shrank two members under batches that
  were already admitted, and the status stayed green. Unsaved batches without room now count.
- A resent fragment was first charged again, which could refuse for ever a batch that the member already held.
- A photo of 1 MB took 1.7 s on a loaded loopback site, because its 110 chunks each waited for a paced round. A large write that is alone
  now fills the replication window.
- The simulator's segments were not compressed while its batches were, which no budget can predict. They are compressed now.
- The ensemble's selection first ignored free space. In about 1 of 10,000 seeds one nearly full member replaced another, and the site
  reported a shortage although other devices had room. Devices with under 128 kB for batches now rank by their room.

## Open

- In 2 of 190,000 seeds, with a few kilobytes of room on each device, a seal left no room for its manifest, and the site stayed full.
- After a forced recovery on a full site, one device can repeat its reads without ever accepting an answer. The likely cause is that
  it waits for an earlier write of its own, which waits for space.
- The room for a seal is reserved on the devices that are online at admission. If only five or six remain, a full site may be unable
  to seal until others return or get space (4 of 4,000 seeds). The simulator's operator adds space despite an unsealed tail only then,
  or after a fault that takes space.

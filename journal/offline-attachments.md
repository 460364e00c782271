# Attachments offline

## Problem

Chunks are ordinary records, so a viewed photo was cached. But beside a subscription that exceeded the cache's share, evictable rows had 1% of the
cap, which is three photos of 300 kB on a phone with 96 MB. That share is now 4%. Nothing could fetch the photos of a subscription in advance.

## Which attachments

A descriptor's id has a hash of its record's id, so no prefix selects the descriptors of a subscription. Sizes are estimates for 100,000 photos.

| Option | Cost |
|---|---|
| The device lists the attachments of each record | 10,000 queries for each device, and no notice of changes |
| The server answers "the newest that fit" | Up to 2 s of its time for each answer, polled again after each change. Records that enter an index need a second mechanism |
| **A hidden subscription to the descriptors of the collection** | About 7 MB on the link and in the store, of which a share of 0.05 needs a twentieth. Frames, snapshots, packs and resumption apply unchanged |

The server hides a descriptor while its record is deleted, and no update reports that. So this subscription vouches for no position and no absence.
A descriptor whose record is not subscribed, and which the app has never read, appears in no local answer. A subscribed record that returns has its descriptors fetched.

A pass over the descriptors selects the attachments, at most for 1% of the time. It may lag, because a chunk is served only through its descriptor.

## Where the chunks are

| Option | Why not |
|---|---|
| Rows of the subscription | A photo that did not fit would stop the subscription |
| A table of their own | Erasure, revocation, roles and forced recoveries would each need a second purge |
| **Evictable rows that are exempt from eviction** | One set of keys, and one more number in the quota |

They arrive as snapshots in the class of attachments, with their own queue on the server. In one queue, twenty photos would have taken all the memory for waiting pages.

## What remains

- A record that was already deleted when the descriptors were loaded, and returns later, has its old attachments only online.
- A device downloads one attachment at a time, so small ones are bound by the round trip.

# Erasure

A site must honour a patient's request, and a site that is full of deleted photos must be able to free them. The log is otherwise immutable.

| Option | Verdict |
|---|---|
| A key for each record, destroyed on erasure | Not built. It frees no space, prevents compression across records, and the keys need an erasable replicated store of their own. |
| A list of erased keys in the register | Not built. It grows without bound in a value that every commit sends to the voters. |
| Deletes and a marker in the log, then a rewrite of the segments (chosen) | It needs no new consensus state. A successor resumes from the log. An old disk cannot bring a value back, because local stripes count only if the manifest lists them. |

Entries keep their positions, keys and write ids, so receipts, cursors and exactly-once delivery are unchanged. The price is that ids
stay in the log. Every role may read the markers, because every cache must apply them. They hold digests of the keys, which hide an id
only if it cannot be guessed.

## From an event to a standing fact

In 0.2.0 a marker only started a rewrite. An outbox, a repeated import, a salvage or an old disk then brought the values back.
Now every read masks, and every path into the log filters, by the same index of markers (rules E2 and E4).

| How to tell a pending write from a deliberate re-creation | Verdict |
|---|---|
| Refuse the id for ever | Not built. A patient who returns gets the same number. |
| Compare the write's time with the marker's | Not built. One wrong clock either revives a record or destroys a new one. |
| The device records which marker it knew before each write (chosen) | Exact, and costs a message only for a write to an erased id. A pending write of 0.2 has no such record, so it counts as knowing the markers that its device had applied at the upgrade. It can thus restore an erased record, which is a known issue. The opposite guess would destroy the value of a record that was created again after the erasure. |

Completion is not recorded as steps. A survey derives it from the markers and the manifest, so a successor, a restored backup and a
forced recovery need no code of their own.

An unfinished upload does not expire by time alone: its remaining chunks may be in the outbox of an absent device. Its author must also
have written something else 30 days later.

## Rewrites

| Version | Result |
|---|---|
| Stage a whole segment until it is as widely placed as its input | With one of eight devices absent, `pallas erase` never returned. |
| Publish a whole segment at once (0.2.0) | One patient cost the base segment, a full site could not erase, and an absent shift lost its copy. |
| Stage only the affected blocks; the command reports what it waits for (chosen) | Reads are masked at once, so nothing depends on the wait. |

A dictionary is replaced only if it has a phrase that no surviving value has. That moves every block of the segment, in steps that fit
the erasure reserve.

Measured on `reference.toml` without its faults (600 devices, 20 GB, 300 writes/s, one node of 8 cores), for 25 random patients with up to 11
versions: 12 to 42 s each, 1.6 to 17.7 MB of merge traffic (median 5.5) and 0.3 to 0.5 MB of manifest. The merge traffic is an upper
bound, because it includes the ordinary merges of those seconds. The build predates the space ledger.

Random schedules found a livelock once staged results also waited for spreading: a merge of segments with erased values was staged,
dropped by the erasure and started again, and sent 79 MB on a site of 0.7 MB. Such segments are now not merged while an erasure waits.

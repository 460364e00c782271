# Erasure

A site must honour a patient's request, and a site that is full of deleted photos must be able to free them. The log is otherwise immutable.

| Option | Verdict |
|---|---|
| A key for each record, destroyed on erasure | Not built. It frees no space, prevents compression across records, and the keys need an erasable replicated store of their own. |
| A list of erased keys in the register | Not built. It grows without bound in a value that every commit sends to the voters. |
| Deletes and a marker in the log, then a rewrite of the segments (chosen) | It needs no new consensus state. A successor resumes from the log. An old disk cannot bring a value back, because local stripes count only if the manifest lists them. |

Entries keep their positions, keys and write ids, so receipts, cursors and exactly-once delivery are unchanged. The price is that ids
stay in the log, and that one old record costs a rewrite of the base segment. Stripes of other attachments are reused.

Every role may read the markers, because every cache must apply them. They hold digests of the keys, which hide an id only if it cannot be guessed.

An unfinished upload does not expire by time alone: its remaining chunks may be in the outbox of an absent device. Its author must also
have written something else 30 days later.

The first version staged a rewrite like a merge, until it was as widely placed as its input. With one of eight devices absent,
`pallas erase` then never returned. A rewrite is now published at once, and repair widens it.

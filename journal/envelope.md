# The write envelope

## Problem

In 0.4.0 a write was not self-contained, so only its author could deliver it.

- Admission asked the author which erasure marker it had known (rule E4), and which producers it had had before 0.4.0.
- The author asked the server for a fork position, and changed the write's versions each time it offered it (rule F7).
- A deletion could not say which attachments its app had seen, so it hid another device's photo as `applied`.
- Two write ids per invitation in the producer table were the database of enrolments. They look like producers from before
  0.4.0. If the tag of a new store equalled the first 3 bytes of one, the server logged an empty list of producers, which left
  a gap in the changes. With 600 stores and 1,200 such ids, that happens on 4% of the sites.

## Design

The device stores an `Envelope` when it accepts a write: the write, its branch, the newest announced marker, the versions of
the attachments that its deletions hide, and a random id of the outbox. The server applies E4 and F7 at every format level.
From level 5 a batch also keeps the context, as an appended variant of the stored authorization, so the formats of batches,
bundles and large writes did not change. A segment keeps none of it.

Bytes for each write, without and with envelopes, from
`pallas lab generate --records 20000 --history-bytes 40MB --devices 100 --profile PROFILE | cargo run --example measure_envelopes`:

| | `field` | `tiny` |
|---|--:|--:|
| Offer of one write, in the exchange | 396.0, 395.3 | 74.0, 70.6 |
| Turn of 100 writes | 322.5, 323.2 | 42.1, 42.5 |
| Batch of 1 write | 1,026.9, 1,033.1 | 170.8, 175.4 |
| Batch of 20 writes | 557.9, 557.2 | 73.7, 73.6 |
| Outbox row, before compression | 1,681.8, 1,701.8 | 148.9, 168.9 |

The 20 bytes come first and do not change between writes, so they compress together with the producer id. Tiny offers shrink
only because more of them reach the 128 bytes from which the exchange compresses.

A deletion now looks for its record's attachments. On a site of 100,000 records and 300 photos, three batches of 5,000
deletions were saved in 0.21 to 0.32 s, and three of 5,000 puts in 0.16 to 0.37 s, in a debug build on a shared machine.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where is the author? | It is the connection's member. A relay will add it beside the signature | A key in each envelope costs 32 bytes a row, and is wrong after the store adopts another key (rule I2) |
| What did the author of a sealed entry know? | Its outcome tells that for its own branch. For another branch the server logs ranges of writes before them | A marker in each entry would multiply the authors of a block by the number of erasures |
| Old outbox rows | The first start completes three small rows, from which each such write always gets the same envelope | Rewriting them needs space that a full phone lacks, in one transaction at its start |
| A phone of 0.4 | The server makes its envelopes, and asks only if a write meets a marker | Stamping its writes with the newest marker at the offer needs no question. But a salvaged marker can arrive while the write waits, and the stamp is then wrong |
| Seen attachments | The exact versions | The highest version is shorter, but hides an older photo that the app has never read |
| Who owns a producer? | The member key or the outbox id that first uses it in an epoch | The key alone blocks the backlog of a store that has just adopted another |

## Store ids: 8 bytes in the envelope, 3 in the log

The evaluator knows an entry's store only by the 3-byte tag in its producer id. Two of 600 stores share one on 1% of the sites,
and two of 3,000 on 24%. Rule W7 detects that at the second store's first write, and both take new tags. It logs nothing, and
hides no overwrite; each of the two may get a false conflict over its own unread edits from before.

We first believed that overlapping outbox indexes find every collision. They miss a store whose tag begins at a high index, as after an upgrade, and its
overwrite was `applied`. Taking a gap between the indexes as a sign also marked tags in 25 of 400 simulator seeds, and would misjudge offers that pass each other.
The rule now counts the writes that begin a tag, which is exact.

A wide id in the log was rejected. Rule W7 must stay for copies of a disk image, which share any id, so it would only save that one false conflict:

- The 12 bytes of a producer id have no room. It needs a 2-byte prefix to differ from older ids, and 7 bytes so that no two
  openings of a store collide, which would lose writes as duplicates. A server of 0.4 also has to find its tag there.
- A system record for each store would leave the gap in the changes of every site.
- A store id in each block's table of authors would work. It changes the block codec, the log entry and the stored snapshots.

Only that last option would also make the ownership of a producer outlast an epoch. Without it a device with a valid
credential, which the fault model trusts, can take another's producer after a succession. The owner's connection is then
refused, and its writes stay in its outbox. A hash of the key in the id cannot replace it: 4 bytes are free, and a phone can
search 2^32 values.

The marks of an import and of salvage also stay in the producer id, because servers of 0.4 and all stored segments have them there. Enrolments, lists of
producers and the context of a write are typed, and the backlog marks are deleted.

## Later uses

- The placeholder and the completion of a background upload are ordinary writes. The completion should repeat the context of
  its placeholder, so that content from before an erasure fails rule E4 although the device has learned of the marker since.
- A relayed write is the stored envelope with its author's credential and signature, sealed to the site's key. It enters at
  `Admission::push_offer`, with the signer as the author and without the waiver of a forced recovery. The placeholder of an
  unreadable entry (rule W3) must wait while a carrier may have the intact envelope.

## What failed

- Queuing an offer's writes one by one gave a backlog the short turn of a single write. A test of fairness caught it.
- The simulator never compared a write's versions with what its app had read, so it passed without rule F7. A check of the
  outcomes caught that mutation in none of 150 seeds with a flood, and in 1 of 80 once a device edited offline on purpose: later
  writes usually make the outcome `overwrote` anyway. A check of the admitted version catches it in 2 of 40.
- A patch that adds a member to an object, which another device has made of a scalar, is `applied`. That was listed as a
  lead, and is right: it replaces nothing of that device.

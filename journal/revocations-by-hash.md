# Revocation lists travel by hash

**Problem.** The list only grows, by 96 bytes for each replaced phone, and was part of the membership. So it went to every
voter and witness with each commit, to every phone with each further revocation, and twice over each connection of a
succession. Each voter also wrote it to flash twice for each seal.

Bytes that the devices sent and received, on a site of real processes with 7 voters and one other phone. Each figure is the
least of up to three samples in one run, on a shared machine:

| Event | 0.4.0, 20 keys | 0.4.0, 200 keys | By hash, 20 keys | By hash, 200 keys |
|---|--:|--:|--:|--:|
| A write and its seal, 7 voters | 30,584 | 152,686 | 17,270 | 17,495 |
| One more revocation, one phone | 7,871 | 40,419 | 2,183 | 2,193 |
| A succession, one phone | 23,737 | 73,638 | 15,402 | 15,437 |

Only the chosen design was built, so the other options have no numbers.

| Option | Why not |
|---|---|
| A hash in place of the list in `Membership`, from level 5 | Phones of 0.4 need the list in that type at level 5 too, and every rule that reads it would have to handle a missing one |
| Send the list once, whenever it changes | Each revocation still costs the whole list for each phone |
| Send the additions with the message, against what the peer is assumed to have | Needs an acknowledgement from phones that send none today, and a fallback for reordered messages anyway |
| **Send the hash, and let the receiver request what it lacks** | Chosen. It costs one more round trip for each revocation |

The receiver defers the message until it has the list. The protocol already allows reordering, so no other rule changes, and
both state machines still see whole values. It depends on the connection's release, so sites of level 4 gain too. The hash covers
only the keys, because two branches may have revoked one key with different signatures.

A new spare has no list, and all devices report at once. It asks one at a time, and a phone that is no voter only after
0.5 s. The first choice was 2 s, which delayed a spare that found no voter, and the revocations that a phone brings from another branch.

The device stores the list in a row of its own, named by the hash, in the transaction of the value. The simulator compares each
accepted value with the proposed one. A device that takes an unknown list for an empty one fails 22 of 100 seeds.

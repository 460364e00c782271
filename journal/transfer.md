# Moving a patient to another site, and back

## Problem

A move took an export of the whole collection, in the clear. On her return the import either skipped the record or
overwrote it, and listed neither site's lost edits.

## Recognizing a write

| Option | Verdict |
|---|---|
| Keep its write id | Rejected. A producer's sequences have no gaps in a log, and an id derived for each write adds a producer to a table that every server keeps in memory |
| The import's fingerprint, which includes the value | Rejected. A `put` that is merged with local edits gets another value |
| A record of past transfers | Rejected. It needs a new collection and its erasure, and does not cover a route through a third site |
| **Device, time, and the count of earlier writes with both** | Chosen. It needs no stored state, and also recognizes a history that `pallas import` has moved |

## Merging

| Option | Verdict |
|---|---|
| Only merge the final states | Rejected. The history would not travel, and two increments of 1 would look like one edit |
| Only replay the missing writes on the local record | Rejected. When a conflict travels back, the loser's write wins there, and the sites swap values |
| **Both:** replay each missing write for the history, then merge the final states against the shared writes | Chosen. A further write corrects the result only where the two differ |

A member that both sites only incremented gets each increment once. In a conflict the incoming value wins and is listed as
`overwrote`, as a late write of a device is; this also restores a record that the first site deleted when she left. A test
sends late, repeated and reordered files among three sites, for 300 seeds.

Files that crossed swapped the two sites' values for good: each site then had all writes, so later transfers changed
nothing. A member that differs although no unshared write has changed it now gets the value that was written last. "The
file wins" would swap again at the next crossing, and would let an old file change the record. With conflicting edits
on three sites, all of 20,000 seeds agreed within four rounds of transfers; two rounds were too few for seed 111.

Ids such as `17` exist at every site, so records without a shared write are not merged unless the operator says so. My first
version missed that a site may delete the record and give its id to another patient, who then got her edits; only writes
since the last creation now count. A record
that began as an import of one of the other's states counts as related, since that was the way to move one.

## Keys

The file key is encrypted to the public key that the site's data key determines, so any spare can import, also after a
rekey. The address is signed by a server, so headquarters is not involved. A site cannot know another's revocations: a
stolen server could sign an address, which is why the manual says to take it from that site's staff.

The import is a bulk load, for the reasons in [undo.md](undo.md).

## Measurements

Each patient has 100 edits, 20 visits and 10 photos of 300 kB. Eight devices a site on loopback, release build, one run
each, on a machine that was shared and overloaded. On Wi-Fi, placing the photos on the devices takes longer.

| Patients | File | Export | Import | Longest wait of a device's write | Repeat | Import of the return, with a conflict each |
|--:|--:|--:|--:|--:|--:|--:|
| 3 | 9 MB | 0.1 s | 1.0 s | 0.8 s | 0.1 s | 0.3 s |
| 30 | 90 MB | 0.9 s | 12 s | 1.5 s | 1.7 s | 3.8 s |

# The off-site copy

**Problem.** A backup needed a USB disk or `rsync`, and its value file held the whole tail, which every update sent again. The uplink
may have 256 kbit/s. A full merge replaces all 329 MB of the reference, which takes 3 hours there, and at peak load the next follows in 18 minutes.

## What carries a new write

| Option | Bytes per write of 1.8 kB | Verdict |
|---|--:|---|
| The newest state, as for a directory | 54, and the whole history after a full merge | A merge delays new writes by hours |
| Log entries from the record store | About 200 | Enough for a follower. A forced recovery needs batches, so they would be sent twice |
| Each seal's segment, beside the merged state | 54 | The smallest, but a restore would need a manifest that no server has committed |
| The batches as they are | 900 | Built first. The link was full at 33 writes a second |
| **The batches' encodings, compressed together** | **275** | Chosen |

The first version assumed 250 bytes for a batch's write. A lightly loaded site logs one write in each batch, so nothing was shared.

The log names a batch by the hash of its ciphertext. New hashes for the same epoch and position could mix with those on surviving
devices, so a reader computes the identical ciphertext: the nonce is a keyed hash, and zstd is deterministic within a version. The
uploader checks that for each batch, and a test pins the output. The cost is that an upgrade of zstd which changes level 3 must keep the old
compressor, and that a download needs a key. For 1,000 writes, zstd's levels 3, 9, 15 and 19 gave 284, 248, 239 and 221 bytes in 29, 54, 311 and 1,097 ms.

## Delay from saved to SQL

`experiments/headquarters/measure.py uplink --history-gb 0.5`: 256 kbit/s, 600 ms, 5 minutes, one run each on a shared machine. The proxy has no loss.

| Writes a second | Batches as they are: p50, max | Compressed together: p50, max |
|--:|--:|--:|
| 30 | 49 s, 126 s | 9 s, 16 s |
| 100 | 153 s, 253 s | 30 s, 40 s |
| 30, with an outage of 120 s | | 50 s, 179 s |
| 300 | | 65 s, 274 s, and growing with the load's duration |

Each run of the first column includes a stall of up to 110 s, from a socket that the load generator had inherited from the proxy.

**What stands in the way at 300.** Packs need 66 kB/s of the link's 30. The server then skips to its newest state, which merges have made as large
as the history. The segments of the seals would need 16 kB/s. A follower could install them after its own, and only the restore would wait for the merged state.
That would also bridge the gap of an import or a succession. It is not built.

## Other decisions

| Question | Rejected | Chosen |
|---|---|---|
| Which batches are saved? | Polling the batch log, which a seal trims between two polls, and whose thread confirms writes | A channel with every logged batch, and the hash chain back from the saved position |
| How does the upload of a merge end? | Always chasing the newest state, which never ends if merges are faster | Hard links to the stripes of one state |
| Packs or stripes after an outage? | The newest packs first. Without their predecessors nothing can use them, and they halve the rate of what can | The smaller of the two, then the packs in order |
| The first upload of 30 GB of photos, 11 days | The state last | An earlier state with only the records |
| A spare that has not copied all attachments | Waiting for the copy, which kept erased values and a gap in the bucket for hours | The state lists the manifest's stripes. Those that neither the bucket nor the disk has go last, and are pulled ahead of the copy |
| A zombie | Conditional writes, which not every S3 server has | Names for each epoch, and a claim before the successor lists the stripes |
| Missing S3 keys | Refusing to start, which would stop an unattended rebuild | A warning. No request is sent without keys and an endpoint |
| The HTTP client | That of `object_store`, with a second `reqwest` and one timeout for every size | 60 lines on the existing one |

A zombie may be paused between its listing and its deletions. It deletes only stripes that its own committed value has dropped, which no successor
of its branch needs. After a rollback the successor may need them, and its next listing, at the latest a day later, uploads them again.

## Directory backups keep their files

A bucket has the directories `stripes/` and `values/` of a backup, and a download is an ordinary backup, so verification, exports and seeds have one
implementation. Writing directories as buckets was rejected. A bucket's objects are signed, and the documented `pallas backup` of a stopped server or of
a copy has no key. The checkpoints, the state marks and the label exist only for `rsync`, but each is needed by the procedure that 0.4.0 documents:
without checkpoints a slow transfer has no whole state, and without marks an outdated one passes as current. They can go with that procedure.

# Verification in place

30 GB of photos need 80 minutes of a 50 Mbit/s link, and a site was blind for that long. `--defer-attachments` serves sooner, but it proves nothing
about the photos, and someone must configure each spare. Under the policy `records`, the holders prove that they have them (rule S11).

All lab figures are single runs of `scenarios/photo-copy.toml` (420 devices, 19 MB of records, 300 MB of photos) on a machine whose cores other work
kept busy throughout. The lab's flash is memory.

## Where the policy is stored

In the manifest's root. The register value has no sections at level 5, and a spare reads the root before any page anyway. Roots of the default policy
keep version 1. A rollback to an older root also returns to its policy.

## Telling a holder what to hash

A page has one digest for each holder. The holder does not know the pages, and it also has records and garbage, so it cannot simply hash everything.
These sizes are calculated for 100,000 stripes with k = 24.

| Option | Requests | Verdict |
|---|--:|---|
| The id of every listed fragment | 326 MB | A minute of the link |
| One digest for each holder, after a reconciliation of the two sets | about 3 MB | One bad fragment disqualifies the holder for every page, and a small site then pulls everything. It needs a second round |
| **4 bytes of each stripe's hash, to only as many holders as the margin needs** | 12 MB | 2 s of a 50 Mbit/s link, beside 1.3 s for the pages |

With a fixed 4 bytes, two of 100,000 stripes share a prefix on two sites of three. They then have the same holder group, so both of their pages would
always be pulled. Each page therefore uses the shortest length that is unique among the listed stripes. An unlisted fragment with a listed
prefix only causes a mismatch.

## Flash

A margin of 4 and two spare fragments mean reading 30 of each stripe's fragments: 37.5 GB for 30 GB. Assuming 30 MB/s for small random reads and
hashing on a cheap phone:

| Who reads | Each | Time |
|---|--:|--:|
| The 24 tablets of the camp, which have the most fragments for each prefix | 1.6 GB | 52 s |
| **All of 420 devices** | 90 MB | 3 s |

So a request covers at most 32 MB, and a holder that answers gets the next pages that still need it. This runs beside the pull of the records. A site of 20 devices with
30 GB would need a minute, and `check` includes that term. The device hashes 2 MB in one transaction, and first has the operating system drop its cached pages.

A stripe that the connected holders cannot verify is pulled only once the records are nearly complete. It stays a candidate, and a later verification withdraws the
pull. Otherwise the first seconds of a rebuild, with few devices connected, would commit the spare to all photos.

## Sending the requests

| Option | Verified after the election | Why |
|---|--:|---|
| A turn for each request | 18.5 s | The pull took every turn, and then these left one round trip apart: 30 a second |
| A window of 96 kB, with an acknowledgement | 11.5 s | The gates held the acknowledgements for 0.5 s |
| **Paced to 70% of the link, without one** | 7.1 to 8.1 s | It ends 2 to 3 s before the pull of the records |

## The copy

| Change | Idle | 300 writes and 300 reads a second |
|---|--:|--:|
| Class shares, and 32 MB in flight instead of 16 stripes | 3.2 MB/s | 1.2 MB/s |
| Stripes in the order of their holder group | 3.2 MB/s | 1.1 MB/s |
| And the turns of a backlog on an idle link | 4.5 MB/s | |
| Target | 5.3 MB/s | 1.3 MB/s |

On the idle link, the copy's own turns of 20 ms caused the queue to which its class yields. The long turns end at 20 requests a second, while a higher
class waits, and among hidden stations. The slowest of 88 writes during that copy took 0.9 s.

What stands in the way: the idle copy keeps 93% of the airtime busy, and its best 10 s carry 5.0 MB/s. A rebuild, which has the link to itself, reaches
5.2 MB/s, so 85% needs cheaper bursts. At peak load the requests alone take over half of the airtime, and with the copy it is 86 to 89%. The p99 time to saved
is then 0.96 to 1.3 s on an idle machine, so the copy cannot have more without missing that target further.

### A class of its own

The copy first shared the class of uploads, and the camp did not settle. The pull polls the link before the service does, so it took each turn of a share
that hidden stations had cut to its minimum. An upload in the default order then blocked its device's outbox until the copy ended.

| `camp.toml --scale 0.05`, about 200 s after the spare's start | Pending writes on connected devices | The busiest device |
|---|--:|--:|
| One class | 6,909, and growing | 2,186 |
| The copy below uploads, with 5% of its own | 181 | 28 |

The copy got about 0.6 MB/s there, so 6 GB take hours on that link. An upload in the default order can still hold its device's records for over 10 s.
Giving it the class of a backlog is not tried: the server does not know which content an outbox waits for.

### The camp's ratio

The camp is ready after 164 to 168 s, 1.55 times its limit. The pull carries 8.3 MB/s of 11.25 under `records`, with the server 58% busy, and 8.4 MB/s under `full`, with
21%. So the link sets the rate, which alone gives 1.35. At a twentieth of the size, ready takes 26 s for 6 s of transfer: the other 20 s are 700 handshakes, the tail and
the first saves. The 48 s of "handshakes, tail and manifest" are no wait. The lab ends that phase when the whole manifest is read, and 371 MB had arrived by then.

## Small imported photos

An import left each chunk below 64 kB in the blocks of records, which no policy defers. With photos of 40 kB on average that was 72% of their bytes, and a spare pulled
3 of 4 GB before it served. From level 5, building a block moves its chunks above 4 kB into packs of 256 KiB. With 600 MB of such photos, the spare then pulled 19.8 MB,
and served 10 s after its election, as with 300 MB of large ones. Older blocks gain this with their next merge. The extra time with 100,000 stripes is calculated
above, at 3.3 s of the link, and not measured.

## Order and reads

The order is by the margin on the connected, confirmed holders, measured again in slices. The server's scrub used to ask for remote stripes too, as if a read
needed them, which would have overridden that order.

A read of a remote photo takes 1 to 3 s for each chunk, because its 24 fragments are 24 small turns. Giving them the interactive class, without filling them with the copy,
shortened 20 downloads only from about 60 s to 57 s at peak load. Granting them together would be the next step.

## Simulation

Of 300 seeds with `--uploads --erasures --floods`, 72 verified attachments in place, 18 met a wrong digest, and 61 lost a server during its copy. 37 merged, 40 erased, 12 had a store
damaged and 8 a flood during one. None broke a rule of partial copies. At first almost no copy was partial, because the spare had been a standby and prefetched everything.
A mutation that accepts every digest fails only about 1 seed in 300, so the listed one drops the margin instead.

## Limits

- An audit or an erasure that changes a remote stripe leaves its page without digests. That page is copied next, and gets new ones; until then a second spare pulls it first.
- A holder that leaves after its digest still counts. Checking again at the end would prove no more than one that leaves a second after the start of service.
- A server that restarts on its own disk verifies in place too, and reads its files afterwards. Until then it makes no new backup of them.

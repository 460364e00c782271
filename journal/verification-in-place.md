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
| Stripes in the order of their holder group, and the turns of a backlog on an idle link | 4.6 MB/s | |

The two changes of the second row were not measured apart, and **only the first is in the product**. The second was not measured with the slots of
hidden stations, which came later. To repeat it, run `git apply -3 experiments/copy-share/idle-link.patch`, and then the scenario with its options for an idle site.
On the idle link, the copy's own turns of 20 ms caused the queue to which its class yields. The best
10 s with both carry 42 Mbit/s, like a rebuild, and the worst 33. At peak load the requests alone take over half of the airtime, and with the copy it is 86 to 89%.
In a run with the load, the p99 time to saved during the copy was 1.8 s, on a machine that also gave 1.3 s before the fault.

The order is by the margin on the connected, confirmed holders, measured again in slices. The server's scrub used to ask for remote stripes too, as if a read
needed them, which would have overridden that order.

A read of a remote photo takes 1 to 3 s for each chunk, because its 24 fragments are 24 small turns. Giving them the interactive class, without filling them with the copy,
shortened 20 downloads only from about 60 s to 57 s at peak load. Granting them together would be the next step.

## Simulation

Of 1,000 seeds with `--erasures`, 70 verified attachments in place, 18 met a wrong digest, and 61 lost a server during its copy. 25 merged, 13 erased, 3 had a store
damaged and 3 a flood during one. None broke a rule of partial copies. At first almost no copy was partial, because the spare had been a standby and prefetched everything.
A mutation that accepts every digest fails only about 1 seed in 300, so the listed one drops the margin instead.

## Limits

- An audit or an erasure that changes a remote stripe leaves its page without digests. That page is copied next, and gets new ones; until then a second spare pulls it first.
- A holder that leaves after its digest still counts. Checking again at the end would prove no more than one that leaves a second after the start of service.
- A server that restarts on its own disk verifies in place too, and reads its files afterwards. Until then it makes no new backup of them.

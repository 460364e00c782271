# Replacing the data key

**Problem.** A revoked server's credential decrypted every later backup. Ending that took a new site and wiping every phone.

## Where the orders live

A spare needs the newest order before it can read anything, so the order must survive whatever the history survives. Only the chosen
option was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| A section of the register value | Phones of 0.4 could be no witnesses. That lost 950 of 1,330 sealed writes in a forced recovery (one-previous-release.md) |
| A row and messages of their own, beside the value | Needs its own commit rule, voter change and merge. A value from a phone of 0.4 would lack its keys |
| The manifest | It is encrypted, and a batch may follow the order before any manifest does |
| **A group of the revocation list that revokes no key** | Chosen. It is atomic with the value, travels by hash, merges across branches, and every phone of either release stores it |

The cost is an odd encoding, Base64 in the name of a certificate, in two functions. An order covers its predecessors, so the list
keeps only one, and grows by 40 bytes for each rekey.

- **Headquarters stores no new secret.** The key is also wrapped to the fleet key. An old copy of the fleet directory catches up from
  the public order, which the site prints when it refuses that copy's. Deriving keys from the fleet key and a counter would need no
  state, but two copies would then give one key to different recipients.
- **A key encrypts only after its commit.** Otherwise a saved batch could outlive its order. Local files use the newest known key at once.
- **A file of the record store names its key** in spare bytes of its header. With one key for the store, a rekey would have made all of it look damaged.
- **A server cannot tell that a revoked key was a server's.** It knows the recipients, and the presence page records the servers that have
  served. Only the fleet directory knows a spare that has never run.

## The rewrite

A step decrypts and encrypts stripes without decoding their blocks. A full merge would also change the key of records, but needs space
for all of them at once, and keeps the stripes of attachments. Index runs are shared between the steps, and built once in the last.

`pallas lab run scenarios/rekey.toml --scale 0.25`: 5 GB of history, 600 devices, 300 writes and 300 reads a second. It is one run, on
32 shared cores with a load average of 120 to 220. The load generator issued 1% of its requests over 118 ms late.

| | Before the rekey | During the rewrite |
|---|--:|--:|
| Duration | 60 s | 691 s |
| Time to saved, p50 | 92 ms | 116 ms |
| Time to saved, p99 | 253 ms | 1,134 ms |

Steps and merges sent 359 MB of fragments, or 4.2 Mbit/s. At that rate 20 GB take about 46 minutes, against a target of 2 hours. The
p99 misses its target of 500 ms. The run cannot separate the rewrite from the host, so it was repeated on a machine of its own.

That run had a p99 of 7.6 s, and finished in 218 s: store turns were charged at a quarter of their airtime, probably by a ratio from the faster link of the preload. With a charge of at
least their cost, two seeds had a p99 of 284 and 272 ms in the first 240 s of the rewrite. The first placed 77 MB meanwhile, so 20 GB would take about 80 minutes.

One run of `scenarios/rekey.toml` at full size rewrote 20 GB in **95 minutes**, the first 91 at peak load, with a p99 time to saved of 399 ms and no violation. A full merge began during it.

## What failed

- The runtime created two keyrings from one credential. Batches got the new key while stripes and value files kept the old one. Only
  the test on real processes saw it, because the simulator has one keyring.
- A step first had the preconditions of a merge, and so waited for ever if one holder was full: 2 of 30 simulator seeds with floods. It now
  gives up full holders after four scans, as an erasure does.
- A staged merge that waited for a full holder kept its inputs from any step: 1 of 300 seeds. It is now dropped after the same time.
- A site whose writes wait for space drops every staged segment, so a step repeated three times a second: 1 of 2,000 seeds. None starts then.

# Deferred attachments

5 GB of photos need over 13 minutes on a 50 Mbit/s link, whatever the codec does. A clinic needs its records first.

Chunks of attachments have stripes of their own, and a manifest page says how many of a segment's stripes those are. With
`--defer-attachments` the restore skips them, and maintenance pulls them while the server serves. A read that needs one is answered
`restoring`, and moves that stripe and the next seven to the front. No unverified byte is served.

It is off by default. Promise 3 names every stripe: with the flag, a server can accept writes before it learns that a photo's holders are absent.

Large values of ordinary records are never deferred, because a patch or an index may need them to apply a write.

## A faster copy: not adopted

This attempt preceded the shares of the link's classes; [verification-in-place.md](verification-in-place.md) has the present copy.
The rest is pulled in background turns, which get a fourteenth of a busy link and a quarter of an idle one. `experiments/copy-share` gives the copy
foreground turns, paced to the share that the request rate leaves, and hands the fetcher 1,024 stripes at once instead of 16.
Each row is one run in virtual time with 420 devices. Both columns have the larger batches, and the uplink includes the requests.

| Link, requests a second | Background turns: uplink, p99 | Paced turns: uplink, p99 |
|---|--:|--:|
| 50 Mbit/s, 600 | 1.33 MB/s, 0.32 s | 1.71 MB/s, 2.7 s |
| 50 Mbit/s, 2 | 2.38 MB/s, 0.17 s | 3.13 MB/s, 0.31 s |
| 15 Mbit/s, 100 | 0.32 MB/s, 0.24 s | 0.87 MB/s, 8.0 s |
| 15 Mbit/s, 2 | 0.69 MB/s, 0.25 s | 0.99 MB/s, 2.4 s |

The request rate does not tell how much of a slow link is free, so the paced copy overloads it. On an idle link the scheduler also keeps trying two senders,
and reaches only 78% airtime. Backing off at a queue of 40 ms made the copy about three times slower, because its own turns cause that queue. A share has to
come from measured airtime. The larger batches were not measured by themselves.

Counting finished photos gave wrong rates at first: up to 256 are open, and they finish together.

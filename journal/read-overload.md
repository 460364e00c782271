# Large read answers on a saturated link

## Problem

The first rebuild with the `attachments` profile served after 54 s and was still not ready 10 minutes later. The link was
full, and fewer than one write in 3 s was saved. The first guess was the 48 MB of upload grants. The devices' counters
showed the opposite: they received eight times what they sent. The lab reads 250 keys at a time and repeats a read after
2 s. The server bounded each connection's queue, but not their sum, so every retry queued another photo, and ensemble
members missed their heartbeats.

## Options

| Option | Result |
|---|---|
| Make the lab retry less | Rejected: real apps retry too. |
| A fixed byte rate for answers | Not built: it would throttle links faster than the one it was chosen for. |
| A limit on all unacknowledged bytes | Not built: one slow phone with a 16 MiB answer would block every large read. |
| The same, counting each connection for at most its congestion window | Chosen. Ready in 83.0 s, with no violation. The `field` profile took 71.4 s, within its earlier range. |

Above the limit, only answers over 16 KiB are refused, with `overloaded`.

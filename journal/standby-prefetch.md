# Where a standby gets its stripes

## Problem

A standby must take over within 15 s, so it needs the sealed history before it has an epoch. The original rule S4 let a
device send fragments only to a certified candidate.

## Options

| Option | Link traffic | Cost |
|---|---|---|
| A. The serving server sends its stripe files | stored bytes | Servers would have to discover and dial each other: a second kind of connection, with its own scheduler. |
| B. The standby reads fragments from devices, without an epoch | stored bytes | An exception to S4. |
| C. As B, with a permit signed by the serving server | stored bytes | As B, plus a relayed permit. The server would sign for any unrevoked server credential, which is the check that the device already makes. |

Only B was built. It reuses the pull scheduler and the restore unchanged, and it keeps exercising the devices' copies.

## Why the exception (rule S9) is safe

- The device executes only `Read`, so a prefetch changes no promise, value, fragment or outbox.
- It reaches only fragments of sealed stripes: no tail fragment and no unsaved write.
- The standby installs nothing. After it wins an epoch it runs S7 as any server with an old disk does, and a local stripe
  counts only if the adopted manifest lists its hash.
- A revoked server is refused before the request is looked at.

The simulator's rival spares and zombies run this code; `StripesPrefetched` counts their complete passes.

The price is confidentiality against a stolen spare that has not been revoked: on the site's network it can copy the
history while the real server runs. Without S9 it would first have to silence that server for 6 s.

## What was wrong at first

- A pass was abandoned whenever the candidate left the standby state. One voter that cannot reach the serving server
  grants a pre-vote every second, which would have restarted the pass for ever. A pass now ends only with a claim.
- The loser of two rival spares would have competed with the winner's rebuild for the link. A device now declines unless
  its server is serving.

## Its share of a busy link

Background turns are further apart as requests increase, but a standby sees no requests, so it took the quarter that suits an idle link. It now assumes the peak load, which
gives it a fourteenth, until a seal or the lack of one shows the load. At the peak, the first copy of the reference should therefore take about 15 minutes instead of 4.

The p99 of the time to saved, in ms, before and during the prefetch. `experiments/backlog-drain/measure.py` runs this lab on only four cores, which raises both figures:

| Build | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 0.4.0 | 380, 447 | 358, 545 | 476, 578 |
| Now | 341, 413 | 306, 327 | 386, 464 |

The prefetch adds 21 to 79 ms instead of 67 to 187. The aim of 400 ms, from a base of 230, is not confirmed: that needs a run with cores to spare.

One later run had 8 cores to itself. Its p99 was 345 ms before the standby's start, 699 ms in the 10 s in which the devices connected to it, and 290 ms in the next 130 s of the prefetch. Its primary hung
in the audit, so the checker did not judge it.

A second such run had 263 ms before, and 761 ms during the prefetch, and a third 407 and 699 ms, so **the aim is missed**. A trace of the turns shows two causes of the extra load:

- The standby and the serving server each take a fourteenth for maintenance, and neither knows of the other's turns. The airtime rises from 55% to about 70%, and reaches 100% in single seconds.
- The standby measures a link of 50 Mbit/s as up to 70, so it takes 9% instead of 7%, in turns of up to 28 ms.

Turns of 5 ms, with and without two thirds of the share, gave 907 to 979 ms on an overloaded host whose p99 was 468 to 609 ms without a standby. That decides nothing, so neither was kept.
The serving server would have to grant the standby's turns, which needs a message through the devices.

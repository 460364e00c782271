# Pulling the small fragments of photos

## Problem

The camp was ready after 902 s under `full`, 1.45 times its limit, and its pull carried 8.4 of 11.25 MB/s. Photos are 85% of its bytes. A chunk has at most 256 KiB,
so a fragment has at most 10.9 kB, against 25 kB of records. All earlier work on the pull had measured records.

## Method

    cargo run --release -p pallas-lab --example virtual_site -- --link 'rate="30Mbit"' --link cells=3 --link hidden_groups=2 --devices 700 --absent-devices 300 \
        --roaming-devices 571 --slow 105:6Mbit --history-mb 500 --stripe-kb 190 --period 2s --outage 20s --skip-drain --timeline 4s --transmission-log log

The limit of these 500 MB is 44.4 s. Each figure is one run in virtual time, and two runs differ by about 2 s. This site is harder than the camp: every fragment
is small, and it has no stable devices. Real processes gave no usable comparison, at a load average of 150 to 240. Before the changes, `camp.toml --scale 0.1` pulled 7.5 MB/s there.

## Cause

In the trace of the scheduler, 87% of the turns after the first 30 s had under 20 kB. A holder's first turn is a probe of 12.6 kB, and ended before the fragment that would exceed that.
One fragment is below the 11 kB that a long sample needs. So the holder stayed unmeasured, and three probes preceded each long turn, each with a guard of 6 ms.

## Steps

| Step | Serving after, s | Steady pull, MB/s | Verdict |
|---|--:|--:|---|
| Before | 106.5 | about 6 | |
| 1. A probe of small fragments fills 90% of its grant | 72.8 | 8.0 | Kept |
| 2. A fast report of a rate probe confirms the holder, without a probe | 70.4 | 8.2 | Not kept. A report outlives its server, and by calculation each outdated one would cost its cell half a second |
| 3. With 2: twice as many open stripes, and no halved turns while stripes are queued | 68.7 | 8.4 | Kept. Turns of over 600 kB rise from a fifth to over half. The two were not measured apart |
| 1 and 3, on a later build of the link | 68.1 | | Ready after 73.1 s |
| 4. A cell's slots for replies and repairs hold up only its own turns | 67.1 | 8.5 | Not kept: within the spread. The gaps in the log had suggested 5% |
| 5. With 4: frames of 750 ms instead of 500 | 65.9 | | Not kept: almost within the spread, and every reply waits longer |
| With 4, and fragments of 25 kB | 63.4 | 8.9 | |
| 1 and 3, but no fuller probes among the first eighth of a segment's stripes | 85.3, 82.1 | | Those stripes still came at 2.4 MB/s |
| **1 and 3, but no fuller probes behind a stripe of rank 0** | 67.2, 67.2 | | Kept. Ready after 72.9 and 72.5 s |

The first form of steps 1 and 3 applied to every stripe. `a_rebuild_learns_to_use_several_cells_at_once` then took 13.8 to 13.9 s instead of 13.4, above its bound.
So a probe adds nothing behind a stripe of rank 0, such as a page of the manifest, and only stripes with fragments below 16 KiB get the larger window.

## What stands in the way of 1.3

With step 4, from the log of transmissions:

| Share of the steady pull | Fragments of 8 kB | 25 kB |
|---|--:|--:|
| Aggregate frames that arrive, of which 8% are headers, losses and parity | 81.9% | 85.6% |
| Those that collide | 2.6% | 2.3% |
| Backoff | 2.8% | 2.9% |
| Idle: the window and the guards take 7.6%, and the rest are slots, absent holders and short turns | 12.2% | 8.5% |

So the pull takes 1.26 to 1.32 times its limit. The election and 700 handshakes add about 6 s, the last stripes 2 s, and the first saves and reads 5 s.
Those 13 s are 2% of the camp's limit under `full`, and 12% under `records`. With no idle time beyond the window and the guards, the pull would still take 1.25 times its limit.
Going lower needs a pull without windows, in which the heartbeats and keep-alives of hidden stations need no airtime.

Slow holders are no cause: they took 0.1% of the airtime. Nor are the cells, whose bytes differed by under 5%.

## The later copy, and 100,000 photos

Real processes on idle machines, with `photo-copy.toml` and the last but one row of the steps. The earlier figures are from other seeds and machines, and
the builds differ in more than the probes.

| | Before | After | Target |
|---|--:|--:|--:|
| Idle site: complete copy of 300 MB after | 133 s | 106 s: 3.2 MB/s from ready on | 5.3 MB/s |
| Peak load: the same | 311, 326 s | 304, 301 s: 1.05 MB/s | 1.3 MB/s |
| Its p99 time to saved | 1.9, 1.6 s | 1.6, 1.3 s | 1 s |
| 100,000 photos of 40 kB: ready | 28.0 s | 17.2 s, against 11.3 to 12.8 s with 300 MB of large ones | 5 s more |

At peak load the airtime is 90% during the copy, and 13% of the accesses collide, so a faster copy and a lower p99 exclude each other. On the idle site the link carries only
21 to 31 Mbit/s for the first 30 s after ready, and 34 to 44 afterwards; the slow start is not examined. With 100,000 photos, the records and pages are 29 MB instead of 19, and serving follows
the last page by 6.6 s, in which the link is 37% busy. That is probably the holders' hashing of 5 GB on one machine.

In the camp, a build without these steps predicted 0.2 MB/s for the later copy. It was not measured again.

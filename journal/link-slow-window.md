# A window for slow devices, and verdicts that end

## Problem

`adverse` with three hidden groups did not settle, 103 s in one seed of `adverse` came from a false verdict of hidden stations, and about 3% of
the seeds of `random.toml` did not drain. Figures are single runs of the [virtual site](link-bursts.md#method) on a shared machine, unless they say real.
*Slow* is `adverse` with three hidden groups at 600 requests a second. Runs of one build differ by a factor of two, so most steps were not resolved alone.

## Service among slow hidden stations

The log of transmissions showed a short packet of a slow device failing 3.5 times for each success, in a window that it shared with 900 fast packets a second.

| Step | Slow: p99 of the third period, s | Unanswered in it | What it showed |
|---|--:|--:|---|
| Before | 9.8, 14.6 | 21, 68 | |
| Slow devices get the last 40 of 100 ms | 5.7 | 2 | Their packets fail 1.5 times for each success |
| 50 of 110 ms (not kept) | Over 15 | 539 to 1,386 | The server's packets and the slots lack that time |
| 25 of 90 ms; the sum of the pace and 500 ms is scaled; a slow slot's guard is at most 6.5 ms | 5.4 | 0 | The pace had swung between 14 ms and 2.4 s |
| Guards of 1.5 and 2.5 ms; the server's short packets fit into them | 4.9 | 0 | The final guards are 1.5 and 3.5 ms, because real timers are less exact |
| All steps of this page; 400 devices that do not roam, after 50 s, six periods | 4.1 to 6.4 | 0 | |

## The onset

| Cause | Change | Effect |
|---|---|---|
| Members had 20 lost segments, retried 3 s apart, and were refused slots | A fast member neither backs off nor waits for slots, and is probed first | Saves resume after 6 to 8 s instead of 12. The first 15 s have 314 answers a second instead of 1 to 170 |
| The clocks of silent devices kept the delay from before the onset for 16 packets, so their slots were up to 40 ms late | Samples from before the pace are discarded | p99 from 30 to 45 s: 9 and 13 s instead of 23 s and more |
| Refused devices repeated their requests, 160 a second | An explicit refusal delays the next by 2 s | Within the spread |
| The messages that announce the service's own pace needed acknowledgements | That pace starts after a stall of ten frames instead of two | Within the spread |

## False verdicts

- **Noise.** A trial of `adverse` failed on a loss of 12% without one late packet, and the spare took over that verdict. Only losses beside late packets count now,
  beyond those of calm periods.
- **The first overload** of `adverse` loses up to 28% for a second; hidden groups lose over 50%. During the first 2 s, only a loss above 35% is conclusive.
  One of three seeds had frames before, and none of four after.
- **Reordering** counted as loss, and gave a verdict of ten minutes. On real processes, nine photos after 12 s of jitter take 7 s instead of over 120.
- A quiet cell of fast devices starts its trial 15 s after the last evidence.
- A survey of rates filled the link of `adverse` for 4 s. Without frames it now takes a tenth of the link, and none starts during a pull for a slowdown.

## Small sites

- With 20 devices, 8 of them at 1 Mbit/s, a window of 70 ms instead of 90 drains an outage of 150 s in 49 and 54 s instead of 57 and 76.
- A failing real seed lost 30% of its packets for 90 s. Two standbys prefetched outside the leader's frames, and a slow phone repeated a handshake with one of them
  every few seconds. A standby now prefetches nothing among slow hidden stations, and such a phone dials it once a minute. The six failing seeds then dropped 4 to 22 packets a second
  in their second half, where one had dropped 55. On a saturated host and an unoptimized build, none of them settled.

## Idle devices without broadcasts

They found a spare only after their next keep-alive. That was no regression: on real processes of 0.4.0, they took 16 and 26 s, depending on its phase.

| Option | Cost |
|---|---|
| More keep-alives, or probes of the spare's address | An idle device would exceed one packet in 20 s, and each probe of an unused address causes ARP broadcasts |
| The leader sends its beacon to each device, which probes after 4 s without one | Chosen, where the leader cannot broadcast and has at most 64 devices. Elsewhere the spare's beacons or sweep find them, or else the keep-alive |

## What failed

- **Probes with the late retries,** to end bursts of loss. The onset of `adverse` dropped 6,400 to 9,600 packets instead of 1,300 to 1,700, and its p99 was over 14 s instead of 4.
- **Shorter intervals between the retries of hidden stations:** the same p99, and up to 9 unanswered requests in a period instead of none.
- **A minimum share of 30% for the backlogs of a small site.** It drained in 40 to 53 s instead of 56 to 62, but was ready after 21 to 27 s instead of 14 to 17. With phones in the
  ensemble, it took 41 and 114 s instead of 26 and 30. It should start only once the first reads are answered.
- **Frames of 250 or 300 ms,** and longer or shorter slots: no gain beyond the spread.
- **Learning the groups** was not built. A window for each would need no slots, but a few wrong assignments starve the slow devices, and real stations form no cliques.

## What stands in the way

| Row | Target | Measured | Obstacle |
|---|---|---|---|
| Onset of hidden groups at peak load | No stall | Fast: p99 6 to 8 s in the first 15 s. Slow: 25 s and more, and normal after 30 to 45 s | The verdict takes 1.5 s, in which radios fill with aggregates that they repeat for 500 ms. Then each slow device needs its rate probe through that collapse |
| Slow settles | Every write within 10 s | Real, at scale 0.01 on a saturated host: 223 s after ready. At full size, ready after 121.6 s and not settled 3 minutes later. Both lack the later steps against false verdicts | The fast part of the window carries 1.0 to 1.5 packets a millisecond with two failures each, and the server's packets need 63 of the other 110 ms. Backlogs get their minimum of 10%. After the drain, 3 or 4 of 360 devices are in a burst of loss of over 10 s |
| `adverse`, p99 | 2 s | 0.4 to 3.6 s; 4.3 to 7.9 s in the first 15 s | A crowded site's late retries are single packets up to 3 s apart, and more of them deepen the onset |
| `random.toml` | 200 seeds | Real: 194 of 200, before the changes for small sites | All six have hidden groups and phones at 1 or 2 Mbit/s. Their backlogs get the minimum share, and the site saves about 50 to 60 writes a second of which 40 are new. Two, with 4 MB on each tablet, also stop saving for 30 s; that was not examined |
| An ensemble of slow hidden phones | Drains | 5 tablets and 8 phones at 1 Mbit/s had not drained an outage of 150 s after 250 s | Fragments, answers and seals to the phones take 20% of the airtime, and a slow member gets one request at a time |
| Hidden groups, ready | 75 and 78 s | Not changed | With two groups, 10% of the pull is idle for windows and guards, and 4% collides where a turn overruns. Notices and first reads take 5.5 s |
| 15 Mbit/s, ready | 230 s | Not changed | The pull moves 380 MB at 13.5 Mbit/s. Before it, the first turns are planned at 50 Mbit/s and overlap: one run used half of the link for 14 s. The real outlier, with 25 s from serving to ready, did not occur in virtual time |
| 50 Mbit/s; 3 cells of 20; `adverse`, ready | 68; 62; 80 s | Not changed | [As before](link-rate-probes.md#results-and-what-stands-in-the-way). The outlier of three cells spent 6.6 s until the pull instead of 2, and 5.6 s until ready instead of 2.5; its cause was not found |

# Layouts for phones that cannot be woken

## Problem

In `scenarios/pockets.toml`, 19 of 150 phones are awake. With 24 of 96, the spare of 0.2.0 could not read the manifest until the
sleepers woke, and was ready after 896 s. Nearly 90% of the devices' space was idle.

## Options

What matters is how many devices a rebuild needs. If that is d, each must hold 1/d of the history.

| Option | Result |
|---|---|
| Several fragments on the phones that are awake | Repair already does this for a change of shift. Not extended: a phone is awake for minutes, and a history is hundreds of megabytes. |
| k = 24 and two fragments on each device | Not built. It takes as much space as k = 12, and 300 fragments exceed the 256 indexes. |
| 12 of 240 on every site | Not built. A site of 600 that is mostly awake would store and merge five times as much. |
| One fragment on each device; k and n from the number awake and the idle space | Chosen. It changes no format, and not the layout of the reference site. |

`pockets.toml` was ready after 81.2, 80.9 and 78.0 s (seeds 1 to 3), and after 75.5 and 75.4 s (seeds 1 and 2) once the pull
was tuned further. With the pull of 0.2.0, the layout alone gave 95.8 s.
The lab's preload now waits until the server has spread its stripes, which a history of 300 days has had time for.

## Simulation

Ten days and 3,000 deaths for each case, each with two devices destroyed. Under Doze, the app is open for 5 of every 25 minutes
on duty, which is a guess. Daytime is 08:00 to 16:00, and night 00:00 to 05:00. `--max-expansion 0` gives the fixed layout.

```sh
cargo run --release -p pallas-placement-sim -- --doze --devices 150 --stable 0 --days 10 --samples 3000 \
    --stripe-size 6MB --scan-seconds 180 --seed 1
```

| Devices, tablets | Doze | Layout | Starts at once by day | At night | Repair + merges + seals and manifests a day |
|---|---|---|--:|--:|--:|
| 150, 0 | no | fixed | 100% | 19% | 125 + 153 + 78 MB |
| 150, 0 | no | spread | 100% | 26% | 379 + 187 + 265 MB |
| 150, 0 | yes | fixed | 0.9% | 0% | 138 + 198 + 183 MB |
| 150, 0 | yes | spread, seeds 1 to 3 | 99.6, 88.8, 97.0% | 0% | |
| 150, 0 | yes | the same, with a server's scan every 30 s | 99.4, 90.5, 99.5% | 0% | 791 + 346 + 435 MB |
| 600, 0 | yes | fixed | 0% | 0% | 41 + 264 + 238 MB |
| 600, 0 | yes | spread, seeds 1 to 3 | 97.6, 99.2, 95.6% | 0% | |
| 600, 0 | yes | the same, with a scan every 30 s | 97.4, 97.5, 99.1% | 0% | 890 + 333 + 2,592 MB |
| 150 and 600, 7 | yes | spread | 100 and 99.8% | 90 and 98% | |
| 150 and 600, 12 | yes | spread | 100% | 100% | |

**The aim of 99.9% by day without tablets is missed.** Most remaining waits are for stripes. In seed 2 of 150 devices, the
voters of one evening did not meet again until the next afternoon. At night too few phones are awake for a quorum, whatever the
layout, so the night needs 12 tablets. Upkeep took at most 0.75% of the link in any week; the large stripes understate the
manifest's part.

The simulation starts the spare at the moment of the death. One that starts later finds the voters asleep, and waits until their
users open the app.

## The morning's quorum

A site whose night has no quorum needs five particular phones at once in the morning. Two rules help: a voter whose system
delays its jobs stays awake for 30 minutes after each use, and before the night the voters move to devices that are usually there
in the morning. The table gives the share of the time with 9 devices online in which writes could be saved (seed 1). The
first rule was not measured alone against its absence.

| Voter selection | 150 devices | 600 |
|---|--:|--:|
| As in 0.2.0 | 51% | not run |
| Hand over if the night's mean is below a quorum | 87% | 44% |
| If the mean less two standard deviations is | 87% | 77% |
| And leave the morning a margin of one voter (chosen) | 86% | 92% |

## What failed

- The first layout started 18% of the daytime rebuilds of 150 devices. Every merge was now staged, and only segments after the last
  staged one were merged, so 700 piled up. A scan that promoted a merge also skipped its repairs, and a large seal got k = 1.
- Small merges were promoted with the bulk's k on a quarter of its holders (81%). Their k now follows their size, and they wait
  for more holders (98.5%).
- Spread fragments used up the allowance for covering another shift, and the night without Doze fell from 19% to 0%.
- A margin of four standard deviations in place of three gave 99.1, 90.4 and 99.7% for 150 devices, on later code. It was not
  adopted, because the runs for 600 were not completed.
- Not built: pulling fragments before the manifest is readable. An inventory has no sizes. The manifest has a lower k instead.
- An app cannot force a barrier on f2fs with `fsync_mode=nobarrier` by an ordinary fsync. Such a phone counts as one that forgets.

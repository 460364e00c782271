# A schedule for each cell

## Problem

The scheduler had one calendar, and found the number of concurrent senders by trial. It did not know a device's access point, so two senders often
shared a cell while another was idle. Three cells of 20 Mbit/s were ready after 88 to 94 s, with a limit of 45 s.

## Options

| Option | Result |
|---|---|
| The host reports its frequency and BSSID; one calendar for each frequency | Chosen. Android gives the frequency without the location permission. iOS gives only the BSSID, which the reports of other devices map to a frequency |
| One calendar for each BSSID | Not built. Two access points on one frequency may hear each other, and their senders then collide. A frequency with several BSSIDs keeps the trials instead, up to that number |
| A device without a report gets its turn in every calendar | Not built. Each of its turns would idle all other cells. It gets an arbitrary cell, and a pull prefers the devices that report |
| The server infers cells: a new sender runs beside one sender of each known cell, and belongs to the one that slows down | Not built. A device sends only about four turns in a rebuild, so the first must decide, and only one such test can run at a time. By calculation that is one test in 360 ms on three cells of 20, which fits narrowly. It cannot work among hidden stations |

The trials therefore remain where the number of collision domains is unknown: while most devices report nothing, on a frequency without BSSIDs, and on one with several.

## Results

Real processes, `reference` with a name index at full size and an outage of 30 s. Each is one run on 8 of 32 cores, beside three other labs. None had a violation.

| Link | Ready before, s | After | Limit | Airtime of the pull | Collided |
|---|--:|--:|--:|--:|--:|
| 3 cells of 20 Mbit/s | 88 to 94 | 57.2 | 45 | 97% | 3% |
| 5 cells of 150 Mbit/s | 18 (0.4.0) | 14.7 | 4 | 46%; [the spare's cores are the limit](pull-overheads.md#fast-links) | 6% |

The earlier figures had an outage of 60 s. Both rows include the first five steps of [the pull's overheads](pull-overheads.md).

The [virtual site](link-bursts.md#method), one run each. Three cells of 20 Mbit/s carry 7.5 MB/s.

| Site | Steady pull, MB/s |
|---|--:|
| 3 cells of 20, one calendar with trials | 4.0 to 4.1 |
| A calendar for each cell, by itself | 6.5 |
| With the first steps of the pull's overheads | 6.7 |
| Each device roams every 30 s, and reports that a second late | 5.9 |
| 6 access points on 3 frequencies | 6.4 |
| 60% of the devices report | 4.7 |
| The same, once the pull prefers those | 6.0 |
| None reports | **4.2** |
| 8 cells of 50, which carry 50 MB/s | 45 |

## What failed

- **No trials at all at a single access point.** Turns toward the devices need them for another reason: a store of 13 kB is planned at the cost of 50 Mbit/s and counts
  as 16 ms until it is answered, so one sender placed about 400 fragments a second on any link. An import fell from 85 to 6 stripes a second on an unlimited link.
  Such turns all leave the access point and do not collide, so a cell has trials again while only they run.

## What remains

- A site on which fewer than half of the devices report is no faster than before.
- Uploads of backlogs have a pace for each cell. On the sites above the drain took 8.8 and 6.8 s, against 13 s on one cell. 8 cells with 3,000 devices were not measured.
- The placer sends its fragments in one order, so a busy cell delays those for the others.
- A pull ranks holders by their cost on the whole site, so it leaves a cell unused whose devices are all over three times slower than another's.

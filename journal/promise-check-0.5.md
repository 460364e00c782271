# The independent check of the promises of 0.5.0

A model that wrote none of the product recorded every request and response of real processes on loopback, while nodes failed
under load, and checked each record against the promises. The scripts are not in this project. The machine was shared, at
load averages of 100 to 270 on 32 cores, so the times below only show stalls.

The builds ran from 58bbb166 to the **last build**: e55249be with the changes that were then about to land. No run lost a
saved or pending write, logged one twice or out of order, or returned a wrong record or photo.

## Method

A run has 7 to 20 devices behind a UDP proxy, and 25 to 180 s of load. Servers restart, die twice in a row, pause, return with old or
damaged disks, and are split from their devices. Devices are killed, paused, cut off, wiped, rolled back or damaged, and lose or
reorder packets. Imports, erasures, backups and drills run meanwhile. At the end an empty spare rebuilds the site. The checker
replays that spare's history with its own model of writes, and compares every response with the replayed states.

| Runs, at format level 5 | Count | Epochs | Writes | Reads |
|---|---|---|---|---|
| The promises up to 0.4, on 58bbb166 | 10 | 56 | 48,962 | 47,580 |
| The same, on the last build | 5 | 30 | 32,443 | 26,645 |
| With all capabilities of 0.5 too | 30 | 221 | about 160,000 | about 120,000 |

Of those 30, ten have a forced recovery that excludes most devices, which return later. Positions are then reused, so only their
writes, photos and final states are judged. Four start on 0.4.0, two have small caps, and four have a history of 72 MB under `on-demand`.

## The promises up to 0.4

The checker dates from 0.3.0. Unchanged, it passes 1 of the 10 runs and 0 of the 5. Every alert was traced in its record.

| Alert | Cause | Amendment |
|---|---|---|
| A deletion is `overwrote` without a foreign write | It hid another device's unseen attachment | That outcome is allowed then, and now also required |
| A write is `overwrote` after the device's own | The earlier one came from before a wipe, and each data directory is one device | Authors are compared by store |
| A device does not show its own attachment | Its own pending write deletes the record | Allowed if the record's overlay can be deleted |
| One run does not drain | Its caps of 3 MB were full. The status said so, and larger caps drained it | None |
| Two subscriptions of one device lag by 8 s | Probably the false pacing below, which that server had logged | None |

Amended, it passes 8 of the 10 runs and all 5, and still finds each of 22 planted errors.

## The promises that 0.5 adds

| Promise | Check | Comparisons | Result |
|---|---|---|---|
| Content is placed once, and survives | Each download has the bytes of an upload, and a saved photo never disappears | 5,900 | Holds |
| A background upload arrives, and the last placeholder wins | Every name is read after the last rebuild; its author can read it at once | 2,400 and 1,500 | Holds |
| A cancellation ends an upload | The photo is absent, and no placeholder stays | 567 | Holds |
| `records` and `on-demand` never answer wrongly | All checks, with deaths, erasures and rekeys during the copy | 1,549 s of copying, 167 s with remote records | Holds |
| Pushed subscriptions are current | Each page is a saved state plus own writes, and equals the export at the end | 615 at the end | Holds |
| A list and the changes after its cursor give the records | An app keeps counters that way, also through forced recoveries | 90 | Holds |
| A rekey loses nothing, and locks a revoked server out | 47 rekeys and 15 revocations; the revoked credential exports no new backup | 8 | Holds. On a full site it waits for space, as documented |
| The bucket restores the site | Its export equals the server's, and `--verify` passes | 30 | Equal. The verification had a bug |
| The follower has whole writes, once | It is killed every 5 to 40 s; each SQLite snapshot is the state at its position | 588, and 30 whole histories | Holds |
| A copied write survives its device | The author is wiped after it has reported a `copy_count` | 14 | Holds |
| A copied background upload is published once | 14 scripted cases: a lost author, a cancellation, a replacement, an erasure, a second death | 14 | The right photo, but false conflicts |
| `include=peers` counts no increment twice | Each device's counter lies between its saved and its issued count | 100,000 | Holds |
| A merge by key range changes nothing | All checks, with steps of 128 to 512 kB | At least 5 runs with such steps | Holds |
| An undo reverts each write once | Interrupted and repeated undos of increments; the final sum is exact | 78 increments | Holds |
| A transfer merges without duplicates | Repeated and interrupted transfers; the second site ends with the same records | 26 | Holds |
| A schema stays, and refuses a write offline too | Invalid writes on devices that list it | 241 | Holds |
| Totals and indexes on two fields are one state | Confirmed answers equal the replayed state at their position | 1,385 and 1,266 | Holds |
| A bulk resolution resolves its selection | No earlier conflict of that device stays open | 27 | Holds |
| A forced recovery logs each surviving write once | Every accepted write is in the last history | 57,711 | Holds |

Three alerts were documented behaviour, which the first version of these checks lacked:

- A wiped device's copies arrive only after 30 s, because its new store counts as the connected author.
- Its placeholder turns the earlier uploads of that name into conflicts, although its own bytes never arrive.
- Its provisional changes stay visible with `include=peers`.

Once, a device answered 404 with "the chunk is erased" for a name whose replaced photos had just been erased, and returned the
current photo 7 s later. It had probably cached the old descriptor. The older checker exempts that answer, and the manual does not mention it.

Not covered: power loss, PostgreSQL, a real S3 service, real Wi-Fi, and totals from a subscription.

## Bugs

| Bug | Evidence | State |
|---|---|---|
| Reordered packets counted as lost, so the server paced a healed link for 10 minutes | After 12 s of jitter up to 50 ms, 9 photos of 1 MB took over 120 s instead of 4 s; 0.4.0 took 8 s. Three runs did not drain within 100 s | Fixed by 6bc5bde6: 6 s. After 12 s with 25% loss, that build still took 64 s |
| After a forced recovery, a rekey deleted a photo that the bucket's earlier state names | `--verify` failed for good in 2 of 6 runs | Fixed by 559d6d7a, and the script passes |
| A carrier's copy of a background upload counted as another device's write | Its author's own deletion or replacement was `overwrote` | Fixed by e39a2c97, checked with 8 of the cases on its author's build. Two copied uploads of one name still list the first as a `conflict` |
| A site that has grown from 7 to 30 devices holds under three quarters of a new one's photos | 321 of 440 on the last build | Open; a [lead](open-bugs.md) |

Carriers also need over 90 s to drop the redundant copies of background uploads after a drain, in 3 of 3 runs. Nothing waits for
that, and no promise limits it, so the last two runs allowed 240 s.

## Upgrades

| Promise | Check | Result |
|---|---|---|
| A site of 0.4.0 upgrades one node at a time | Four runs under load and device faults, with a spare of either release after each node, and then level 5. `a_site_upgrades_one_node_at_a_time_under_load_with_a_rebuild_at_each_step` keeps that in CI | Holds |
| The released quick start runs unchanged | Its commands from 91e8bb1, on the first and the last build | Holds |
| `cargo install --git` runs the demo | On 132cb47a | Holds |

## Regression checks of earlier releases

The last build passes 228 of 237 scripts that reproduce the bugs of earlier releases. The grown site above is one failure. The other eight
fail in their set-up, so copies got a new one, with the same comparisons:

| Scripts | New set-up | Result |
|---|---|---|
| Four of `fleet status` | The site has a backup, without which it now has a warning | Three pass. One expects `ok` after an administrator revokes a spare, and gets the documented warning that a rekey is due |
| Overlapping subscriptions | Records that do not compress | Passes |
| A backup on a small disk | A rekey replaces the stripes, because no full merge came; none did on 0.4.0 either | Passes |
| An abandoned upload | Other devices write with both clocks, as rule E6 requires | Passes |
| A salvaged deletion | The record is created again before its photo | Passes |

One further script, with 120 rounds of photos and drills, exceeded its runner's 1,500 s on 58bbb166, without a failed drill. It passed without that limit.

# The checks of 0.5.0

Each check names its commit, and does not cover later ones. After 6c177a73, the product changed only by the fix for rule D1 below. [where-the-time-goes.md](where-the-time-goes.md#release-050) has the
measurements, and [promise-check-0.5.md](promise-check-0.5.md) the independent check.

| Check | Commit | Result |
|---|---|---|
| 100,000 simulator seeds | 6c177a73 | **9 fail** |
| 9,100 seeds with forced uploads, relay, floods, erasures, rekeys or `on-demand` | 6c177a73 | **5 fail** |
| 50,000 seeds of the salvage comparison, in all 8 variants | 650bca0d | All pass |
| `random.toml`, seeds 645000 to 645199 | e0363cbf | **4 do not settle.** None lost a write or gave a wrong answer |
| `machine-faults.toml` on 8 machines, seed 64011 | b7ba3664 | No violation in 89,923 writes |
| The same, seed 64012 | 6b858275 | No violation in 89,712 writes |
| 237 black-box regression cases | 6c177a73 | 230 pass. Seven stop in an outdated set-up. Of updated copies on an earlier build, six passed, and one got the documented warning that a rekey is due |
| Scarce storage, and seals beside uploads: the server and two devices destroyed | about 73a76449 | No loss in 12 runs on real processes |

## The simulator

An earlier campaign failed 14 of 16,000 seeds, and the next 10 of 30,000. The fixes include two losses after forced recoveries, and several missed conflicts. The last campaign found these. Each diagnosis is from
reading a trace, and `crates/pallas-sim/tests/known_issues.rs` pins one seed of each open kind.

| Rule | Seeds | Diagnosis |
|---|---|---|
| D1 | 650841973, 650902385; 651043549 with `--uploads` | **Fixed.** One publication placed the same bytes as a subpage and as a page. The second placement replaced the first in memory, and an audit deleted the fragments that the parent lists. The seeds pass now; they do not assert that they reach the case |
| W5 | 650790222, 650993627 | The product. After a read of "missing", a read of a version and two restarts with a full cache, a `put` has `read_version` 0. Stale marks in `cache/first_reads.rs` are the suspect |
| `ErasedForGood` | 651013041 | Uncertain. A second salvaged marker erased the conflict that a purge had kept of a later patch. Its author may have known no marker |
| A2 | 650854831; 651043532 with `--uploads`, not read | Probably the check. A clone and a rolled-back store claim one holder id, and the check uses the batch's original locations. Six of seven copies remain |
| A4 | 650911005; 651041010 with `--on-demand` and 651043700 with `--uploads`, not read | Probably the check. An adoption published a photo after the placeholder of an upload that was then cancelled |
| Progress | 650690725, 650991103; 651041662 with `--on-demand` | Not diagnosed. In two, writes stay unsaved. In the third, a spare with five devices stays in its restore |

## Machine faults

Three servers and 40 devices ran on seven machines, with subscriptions, change streams, searches, photos and a rekey whose rewrite lasted through the run. Each run had about 28 faults in nine minutes: power losses of one machine
or of all seven, which dropped their unsynced writes, pauses of 15 s, and partitions of 15 s.

## A test whose site was not full

After attachments began to drop extra fragments, `a_phone_with_waiting_photos_accepts_records…` failed 5 of 8 runs. The status showed that the returning phone's storage let the site place up to
2.3 MB more, so a photo of 2 MB no longer had to wait. The photos, the caps and the records are now 1.75 times as large. A second model checked that the three tests with that set-up are as strict as before.

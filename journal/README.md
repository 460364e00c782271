# Design journal

Each file has one decision: its problem, the options with their numbers, and what failed. [bugs/](bugs) has one file for each fixed bug,
[open-bugs.md](open-bugs.md) the leads without a test, and [remaining-limits.md](remaining-limits.md) what no fix can remove.

## The link

| Decision | State |
|---|---|
| [Transport parameters](transport.md) | Current |
| [Carrying peak load on Wi-Fi](small-messages.md) | Current |
| [One scheduler for all airtime](airtime-scheduler.md) | Superseded in part by [link-bursts](link-bursts.md) |
| [Learning each device's cost per byte](airtime-costs.md) | Current |
| [Sharing airtime in service](airtime-fairness.md) | Current |
| [Overload of a cell](overload.md) | Superseded in part by [link-gate](link-gate.md) |
| [Large read answers on a saturated link](read-overload.md) | Current |
| [One transmit gate, and frames for hidden stations](link-gate.md) | Current |
| [Turns as timed bursts, in the product](link-bursts.md) | Current |
| [Slots for long packets among hidden stations](link-slots.md) | Superseded in part by [link-rate-probes](link-rate-probes.md) |
| [Rate probes, and the server's packets in frames](link-rate-probes.md) | Superseded in part by [link-slow-window](link-slow-window.md) |
| [A window for slow devices, and verdicts that end](link-slow-window.md) | Current |
| [A schedule for each cell](link-cells.md) | Current |
| [Shares of the link for six classes](link-classes.md) | Current |
| [Sleeping phones and dead sockets](sleeping-phones.md) | Current |
| [The pull scheduler](pull-scheduler.md) | Superseded by [airtime-scheduler](airtime-scheduler.md) |
| [Fragments as timed bursts](timed-bursts.md) | Not adopted |
| [Polling hidden stations](uplink-polling.md) | Not adopted |
| [Time slots for slow hidden stations](uplink-slots.md) | Not adopted |

## The rebuild

| Decision | State |
|---|---|
| [Succession sends versions, not values](compact-succession.md) | Current |
| [Recovered batches stay in extents](tail-recovery.md) | Current |
| [Replaying and bounding the tail](tail-replay.md) | Current |
| [Abandoned copies of the tail](abandoned-copies.md) | Current |
| [One stripe fetcher](stripe-fetcher.md) | Current |
| [What a pull loses beside its fragments](pull-overheads.md) | Current |
| [Pulling the small fragments of photos](small-fragments.md) | Current |
| [Serving from the stripes](serving-from-stripes.md) | Current |
| [Verification in place](verification-in-place.md) | Current |
| [Restore on demand](on-demand-restore.md) | Current |
| [Deferred attachments](deferred-attachments.md) | Superseded in part by [verification-in-place](verification-in-place.md) |
| [Where a standby gets its stripes](standby-prefetch.md) | Current |
| [A rebuild's progress and time left](rebuild-progress.md) | Current |
| [Draining backlogs](backlog-drain.md) | Current |
| [Serving before the lookup tables exist](lazy-ingest.md) | Not adopted |

## Writes and placement

| Decision | State |
|---|---|
| [Closing the distance to the write path's roofline](write-path.md) | Current |
| [The write envelope](envelope.md) | Current |
| [Devices carry each other's writes](relay.md) | Current |
| [Large writes are spread over batches](large-writes.md) | Current |
| [Detecting conflicts member by member, in linear time](conflict-detection.md) | Current |
| [Compressing single writes, batches and seals](tail-compression.md) | Current |
| [Placement that follows attendance](placement.md) | Current |
| [Layouts for phones that cannot be woken](doze-layouts.md) | Current |
| [The content of attachments is placed before it is logged](content-placement.md) | Current |
| [The paged manifest](paged-manifest.md) | Current |
| [One ledger of space for each device](space-ledger.md) | Current |
| [One space budget for a site](space-budget.md) | Superseded in part by [space-ledger](space-ledger.md) |
| [The merge policy](merge-policy.md) | Current |
| [A history that grows one seal at a time](grown-history.md) | Current |
| [Erasure](erasure.md) | Current |

## Formats and stores

| Decision | State |
|---|---|
| [Columnar blocks with planned models](columnar-blocks.md) | Current |
| [Index terms in the stripes](stored-terms.md) | Current |
| [Small sections with static models](static-sections.md) | Current |
| [One dictionary for each large segment](segment-dictionary.md) | Current |
| [The record store](record-store.md) | Current |
| [A mirrored log in place of SQLite](device-log.md) | Current |
| [The device's store](device-store.md) | Superseded by [device-log](device-log.md) |
| [Unreadable is not corrupt](read-errors.md) | Current |
| [The store key without a host key](store-key.md) | Current |
| [Talk to one previous release, and only read older data](one-previous-release.md) | Current |
| [Upgrading a site one node at a time](mixed-releases.md) | Superseded in part by [one-previous-release](one-previous-release.md) |

## Reads and subscriptions

| Decision | State |
|---|---|
| [The device's cache and overlay](device-cache.md) | Current |
| [One rule for a device's answers](one-rule-for-answers.md) | Current |
| [Answers after a power loss](durable-answers.md) | Current |
| [Conflicts when the device does not know what its app has seen](read-marks.md) | Current |
| [Costs that follow the request](request-costs.md) | Current |
| [Pushing changes to subscriptions and streams](push.md) | Current |
| [Snapshots](snapshots.md) | Current |
| [Compressed subscriptions on the device](compressed-cache.md) | Current |
| [Ward lists and stock reports](reports.md) | Current |
| [JSON Schemas](schemas.md) | Current |
| [Cursors that name their branch](change-cursors.md) | Current |
| [Provisional reads](provisional-reads.md) | Current |
| [Attachments offline](offline-attachments.md) | Current |

## Recovery, keys and headquarters

| Decision | State |
|---|---|
| [A server's disk as a copy, and backups](copies-and-backups.md) | Current |
| [A backup that is shown as current can be restored](restorable-backups.md) | Current |
| [Witnesses, and what a recovery order gives up](forced-recovery.md) | Current |
| [Keeping both branches of a forced recovery](branches.md) | Current |
| [Salvage decides each outcome once](salvage-decides-once.md) | Current |
| [Salvage in any order](salvage-origins.md) | Superseded in part by [salvage-decides-once](salvage-decides-once.md) |
| [Where a ciphertext names its key](keyring.md) | Current |
| [Replacing the data key](rekey.md) | Current |
| [Revocation lists travel by hash](revocations-by-hash.md) | Current |
| [`revoke NAME` refuses a name with two unrevoked keys](revocation-by-name.md) | Current |
| [The off-site copy](offsite-copy.md) | Current |
| [The SQL follower](sql-follower.md) | Current |

## Operation

| Decision | State |
|---|---|
| [Enrolment and status without an engineer](enrolment-and-status.md) | Current |
| [A status that follows what happens](observed-status.md) | Current |
| [What the status cannot know](status-limits.md) | Current |
| [Findings in the staff's language](translated-findings.md) | Current |
| [Import and export](import.md) | Current |
| [The import refuses where it guessed](import-guesses.md) | Current |
| [Exporting a history](history-export.md) | Current |
| [Undoing one mistake](undo.md) | Current |
| [Moving a patient to another site, and back](transfer.md) | Current |

## Tests

| Decision | State |
|---|---|
| [The simulator, and what it found](simulator.md) | Current |
| [The lab: link, power loss and shards](lab-design.md) | Current |
| [A second medium for the lab](wifi-medium.md) | Current |
| [Design of the history checker](history-checker.md) | Current |
| [Calibrating and freezing the default workload](workload-calibration.md) | Current |

## Measurements and checks

- [Where the time goes](where-the-time-goes.md)
- [The baseline](baseline.md)
- [Measurements of release 0.1.0](measurements-0.1.0.md)
- [Measurements of release 0.2.0](measurements-0.2.0.md)
- [The final checks of 0.2.0](release-0.2.0-checks.md)
- [The final checks of 0.3.0](release-0.3.0-checks.md)
- [The last simulator campaigns of 0.3.0](release-0.3.0-simulation.md)
- [The checks of 0.4.0](release-0.4.0-checks.md)
- [The checks of 0.5.0](release-0.5.0-checks.md)
- [The independent check of the promises of 0.5.0](promise-check-0.5.md)
- [Failed fsyncs, and assumptions about libraries](code-review.md)

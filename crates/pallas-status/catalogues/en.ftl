# The texts of the status pages and of the staff card, in Fluent (https://projectfluent.org).
# To translate them, copy this file to TAG.ftl, such as sw.ftl. A message that a catalogue lacks is shown in English.
# A parameter whose name ends in "seconds" or "bytes" arrives with its unit. $cause is an error in English.

## Headlines. ".action" says on the staff card what to do, and ".card" is the headline without its figure.

saving = Work is being saved.
    .action = Nothing. If you used the spare, ask headquarters for a new one.
not_saving = Work is not being saved.
    .action = Check the router, the server's cable and the tablets. If the server is dead, switch on the spare.
site_full = The devices of the site are full.
    .action = Add storage: enrol more devices, or free space on those that you have.
importing = New work is waiting for an import.
    .action = Keep working. Tell the site's administrator if this lasts for hours.
rebuilding = The server is rebuilding: { $percent }% done.
    .card = The server is rebuilding: … done.
    .action = Wait. It usually takes a few minutes.
devices_needed = The server needs { $count ->
        [one] 1 more device
       *[other] { $count } more devices
    }.
    .card = The server needs ….
    .action = Bring the devices that the status page names, switch them on, and open the app.
server_fault = This server cannot work.
    .action = Switch on another spare, and read the cause to headquarters.
connections_refused = Devices cannot connect to this server.
    .action = Check that the server belongs to this site and has the newest software.
standby = This server is a spare.
    .action = Nothing. Leave it on.
bootstrapping = This new site is waiting for its first devices.
    .action = Enrol 7 devices, and open the app on each.
device_storage_failed = This device cannot store work.
    .action = Use another device for now. Bring this one to the Wi-Fi, and free some space on it.
device_blocked = This device is blocked, so its work is not being saved.
    .action = Ask the site's administrator for a new invitation.
device_stalled = This device's work is waiting to be saved.
    .action = Move it closer to the Wi-Fi, and keep the app open.
waiting_for_space = A photo or large change on this device is waiting for space.
    .action = Use another device for now, and tell headquarters: the site needs more storage.
change_too_large = This change was too large for this device.
    .action = Make it smaller, or enter it on a device with more storage.
seal_failing = The server cannot archive the saved work.
    .action = Keep the server and the devices on, and read the cause to headquarters.
unreadable_writes = This device could not read { $count ->
        [one] 1 stored change
       *[other] { $count } stored changes
    }.
    .card = This device could not read ….
    .action = Check its latest entries, and enter what is missing again.
ready = If the server died tonight, the site could rebuild.
    .action = Nothing.
at_risk = The site could rebuild now, but perhaps not tonight.
    .action = Do what the status page says, usually: keep more tablets on chargers.
rebuild_would_wait = If the server died now, a rebuild would have to wait.
    .action = Bring the devices that the status page names, switch them on, and open the app.
readiness_unknown = It is not known yet whether the site could rebuild.
    .action = Look again in a minute.
storage_low = The devices are running out of storage.
    .action = Tell headquarters: the site needs more devices, or more free space on them.
backup_failing = The backup is failing.
    .action = Check that the backup disk is plugged in and has space.
backup_missing = The site has no backup.
    .action = Ask the site's administrator to set up backups on a USB disk.
backup_stale = The backup is out of date.
    .action = Ask the site's administrator to make a backup.
backup_stopped = Backups stopped when this server took over.
    .action = Move the backup disk to this server, and ask the site's administrator to switch backups on.
offsite_copy_failing = Headquarters' copy is not being updated.
    .action = Check the internet link, and tell headquarters.
restoring_attachments = Photos and files are still being restored.
    .action = Keep working, and keep all phones and tablets on and near the Wi-Fi until this ends.
restoring_records = Older records are still being restored.
    .action = { restoring_attachments.action }
drill_failed = The last rebuild drill failed.
    .action = Keep the server on, and read the cause to headquarters.
drill_blocked = Too few devices were present for the last rebuild drill.
    .action = Keep more tablets on chargers, day and night.
foreign_devices = Some devices belong to another history of this site.
    .action = Do not reset them. Tell headquarters.
refused_devices = Some devices run an app that is too old. Their work is not being saved.
    .action = Update the app on them, and do not reset them.
forked = Two groups of devices worked apart after a forced recovery.
    .action = Bring all devices to the Wi-Fi, then review the conflicts in the app.
history_missing = A forced recovery left out part of the history.
    .action = If one of the lost devices turns up, switch it on and open the app.
unsalvaged_copy = A disk or backup has work that the site lacks.
    .action = Keep that disk, and tell headquarters if this lasts.
key_missing = This server lacks the site's data key.
    .action = Switch on another spare, and tell headquarters.
rekey_due = A revoked server can still read the site's new backups.
    .action = Tell headquarters: it has to replace the site's data key.
spares_lack_key = A spare cannot open the site's data key.
    .action = Ask headquarters for a new credential for that spare.
spare_faulty = A spare cannot take over.
    .action = Tell headquarters: the spare needs a larger or a new disk.
rekeying = The history is moving to a new key: { $percent }% done.
    .card = The history is moving to a new key: … done.
    .action = Nothing. Leave the server and the devices on.

## Details of findings

cause = Cause: { $cause }.
last_error = Last error: { $cause }.
switch_on_spare = Switch on a spare, and tell headquarters.
keep_working = Keep working: each device keeps its new work and sends it later.
time_left = About { $seconds } left.
names_on_phones = The status page on each phone shows their names.
too_few_devices = Too few devices are connected to the server.
sent_after_import = Keep working: each device keeps its new work, and sends it after the import.
only_small_changes_fit = Only small changes still fit. Others wait on their devices.
devices_full = { site_full }
catching_up = The server is catching up: at least { $count ->
        [one] 1 change is still on its way
       *[other] { $count } changes are still on their way
    } from the devices.
writes_stalled = The server has received work, but has saved none for { $seconds }.
devices_found = The server has found { device_count } so far.
looking_for_devices = The server is looking for devices, and has found { device_count }.
first_devices_found = It needs 7, and has found { device_count }.
device_count = { $count ->
        [one] 1 device
       *[other] { $count } devices
    }
other_server_in_charge = Another server is in charge. This one takes over if the other one stops.
copying_history = It is copying the history, so that it can take over sooner.
has_history_copy = It has a copy of the history.
rebuild_awaits_space = The rebuild is waiting for space. Free a few megabytes on the devices, or bring others that have space.
rebuild_awaits_devices = The rebuild is waiting for more devices.
rebuild_failed = The rebuild failed, and the server will retry: { $cause }.
enrol_any_devices = Enrol or connect { $count ->
        [one] 1 more device
       *[other] { $count } more devices
    }. Any will do, also new ones.
bring_all_listed = Bring these within reach of the Wi-Fi, switched on and with the app open:
bring_any_listed = Bring any { $count } of these within reach of the Wi-Fi, switched on and with the app open:
cannot_name_all = It cannot name them all. Bring the site's devices that are off or away, starting with the last shift's.
may_need_others = It cannot tell yet whether these are enough, so bring any others that you find too.
bring_others_instead = If you cannot find one of these, bring as many others as you can.
only_newest_app_counts = Only devices with the newest app count, so update the app on the others.
wake_phones = { sleeping_phones }.
wake_phones_or_wait = { sleeping_phones }, or it waits up to { $minutes } min for them.
sleeping_phones = A rebuild needs phones that are asleep: about { $count ->
        [one] 1 more person
       *[other] { $count } more people
    } must open the app
bring_devices = Bring back or switch on: { $names }.
connect_devices = Connect { $count ->
        [one] 1 more device
       *[other] { $count } more devices
    }.
add_stable_devices = Keep { $count ->
        [one] 1 more tablet on a charger
       *[other] { $count } more tablets on chargers
    }, day and night.
await_repair = Leave the charging tablets on and give them free space: they lack part of the history.
upgrade_spares = Upgrade these spares, which are too old to rebuild the site: { $names }.
await_salvage = Keep the old disk and the backup, and check again in a minute.
no_room_for_attachments = The devices have no room for attachments and large values. { -erasure_hint }
no_room_for_records = The devices are full, so new work waits on them. { -erasure_hint }
-erasure_hint = `pallas erase` frees the space of what is no longer needed.
full_within = The devices will be full within { $days } days.
add_storage = Add { device_count } with a storage cap of at least { $cap_mb } MB each, or give every device { $added_mb } MB more: raise its cap, and free that much on its disk.
rebuild_time = A rebuild takes about { $seconds }.
keep_devices_on = Keep all phones and tablets on, and near the Wi-Fi.
left_to_copy = Left to copy from the devices: { $mb } MB. Backups wait for that.
left_to_copy_with_time = Left to copy from the devices: { $mb } MB, about { $minutes } min. Backups wait for that.
parts_left_to_copy = Left to copy from the devices: { $count } parts. Backups wait for that.
request_forced_recovery = If the devices below are gone for good, request a forced recovery.
recovered = Recovered: { $change_count ->
        [one] 1 change
       *[other] { $change_count } changes
    }, with { $conflict_count ->
        [one] 1 conflict
       *[other] { $conflict_count } conflicts
    } to review.
adopt_branch = `pallas restore adopt` shows those that need no review.
holders_of_rest = These devices hold the rest:
update_listed = They keep that work. Update the app on these:
report_listed = Do not reset these devices. Tell headquarters about them:
seals_failed = Every seal has failed for { $seconds }: { $cause }.
key_not_given = No rekey order that it knows gives it key { $key }, so it cannot serve.
replace_spare_or_key = Use another spare, or give this one a new credential, or a new order with `pallas site rekey --apply`.
rekey_awaits_upgrade = The site has a rekey order, which takes effect after `pallas site upgrade`.
revoked_key_holders = These revoked credentials still open new backups: { $names }. `pallas revoke` with the fleet key replaces the data key.
not_in_rekey_order = The last rekey order does not list: { $names }. Give each a new credential, or revoke it.
spare_fault = { $name } reports: { $cause }.
earlier_key_remains = { $bytes } still have an earlier key.
check_backup_space = { backup_failing.action }
move_backup_disk = Move the backup disk to this server, and set `backup_dir` or `backup_url` in its configuration.
check_backup_disk = Check the backup disk: it may be slow, or have stopped responding.
run_backup = Run `pallas backup`, or set `backup_dir`.
backup_in_future = The last backup is dated in the future, so its age is unknown.
no_backup_for = There has been none for { $seconds }.
offsite_copy_age = It is { $seconds } old; the uplink may be too slow.
state_of_other_branch = This server's disk or `seed_dir` has a state of another branch. `pallas export --offline` reads it.
server_silent = The server does not answer.
server_silent_spare_on = The server does not answer. A spare is on, and takes over if it has stopped.
no_server_found = This device finds no server. Check its Wi-Fi. If other devices say the same, switch on the spare.
free_device_space = Free some space on it, or use another device.
no_room_for_last_change = It had no room for the last change.
use_other_device = Use another device for now. This one has room again once its work is saved.
device_revoked = It is revoked, or its invitation is void.
ask_for_invitation = Ask for a new invitation. The device keeps its unsent work.
attachment_exceeds_space = The attachment "{ $name }" of { $record } is too large for the space that the site's devices have left.
change_exceeds_space = The change to { $record } is too large for the space that the site's devices have left.
later_work_follows = This device keeps it, and saves its later work after it.
still_uploading = Still uploading: { $count ->
        [one] 1 attachment
       *[other] { $count } attachments
    }.
waiting_on_device = Waiting on this device: { $count ->
        [one] 1 change
       *[other] { $count } changes
    }.
only_on_device = No other device has a copy of { $count ->
        [one] 1 change
       *[other] { $count } changes
    }.
all_copied = Another device has a copy of each waiting change.
carried_for_others = Kept here for other devices: { $count ->
        [one] 1 change
       *[other] { $count } changes
    }.
stores_smaller_changes = The device did not store the last change. It still stores smaller ones.
check_latest_entries = Check its latest entries.

## The language, and its units

language_name = English
# Says at the foot of each page who made the translation.
translation_note = { "" }
list_separator = ,{ " " }
decimal_separator = .
seconds = { $count ->
        [one] 1 second
       *[other] { $count } seconds
    }
minutes = { $count } minutes
hours = { $count } hours
days = { $count } days
# $unit is B, kB, MB, GB or TB.
size = { $number } { $unit }

## Status pages

server_title = Site { $site }, server { $name }
device_title = Site { $site }, device { $name }
page_outdated = This page is out of date. Reload it.
page_age = Age of this page:
page_age_unit = s
level_ok = ok
level_warning = warning
level_critical = critical
for_engineer = For the engineer
this_device = This device
server_heading = Server { $name }
show_all_devices = Show all devices
download_report = Download a report for headquarters
staff_card = Staff card: what to do
state = State
# $state is bootstrapping, electing, restoring, serving or standby, or on a device offline or online.
state_name = { $state }
epoch = Epoch
saved_position = Saved position
sealed_position = Sealed position
stored_history = Stored history
devices_connected = Devices connected
voters_online = Voters online
ensemble_online = Ensemble online
last_backup = Last backup
rebuild_margin = Rebuild margin
standbys = Standbys
revoked_keys = Revoked keys
data_key = Data key
offsite_copy = Off-site backup
server_release = Server release
device_releases = Device releases
format_level = Format level
pending_writes = Pending writes
outbox_writes = Outbox writes
is_voter = Voter
storage_used = Storage used
fragments = Fragments
yes = yes
no = no
none = none
unknown = unknown
count_of_total = { $count } of { $total }
size_of_total = { $bytes } of { $total_bytes }
ago = { $seconds } ago
ago_in_memory = { ago }, in the server's memory, which a restart clears
ago_on_server_disk = { ago }, on the server's own disk
as_of = as of { ago }
not_yet_complete = not yet complete
to_upload = { $bytes } to upload
first_key = the first
key_rewritten = { $key }; all history is rewritten
count_on_release = { $count } on { $release }
upgradable_level = { $level }; see `pallas site upgrade`
coverage = Coverage
no_sealed_history = This server knows of no sealed history.
coverage_legend = How many online devices could fail, oldest history first, { $count ->
        [one] 1 stripe
       *[other] { $count } stripes
    } per cell. Below 0, a rebuild waits.
background_jobs = Background jobs
no_jobs = None.
job = Job
# $kind is Manifest, Seal, Import, Repair, Merge or Drill.
job_name = { $kind }
stripes_left = Stripes left
building = building
epochs = Epochs
restore_point = Restore point
started_by = Started by
forced_recovery = forced recovery
election = election
devices_heading = Devices ({ $count } of { $total })
devices_on_phones = The status page on each phone lists them.
name = Name
now = Now
duties = Duties
week = Week
holds = Holds
voter = voter
ensemble = ensemble
revoked = revoked
online = online
online_with_release = online, release { $release }
away = away { $seconds }
away_at_least = away at least { $seconds }
away_at_most = away up to { $seconds }

## Staff card

card_title = The server has died
card_print = Print this page, and keep it with the spare.
card_keep_working = Keep working. Each phone keeps its new work and sends it later. The phones together also hold everything that was saved.
card_step_check = Check. Open the status page on two phones. If only one says "Work is not being saved", check that phone's Wi-Fi. If both do, check that the Wi-Fi router and the server have power.
card_step_plug_in = Plug in the spare: the network cable into the router, then the power. Switch it on. It needs no screen, keyboard or password.
card_step_keep_on = Keep the phones and tablets on and within reach of the Wi-Fi, above all the tablets on chargers. Photos may still be copied from them for hours after work is being saved again.
card_step_watch = Watch the status page on any phone:
card_page_says = The page says
card_what_to_do = What to do
card_lost_devices = If the devices that it names are lost for good, call headquarters.
card_never_reset = Never reset a phone, clear the app's data or reinstall the app: that destroys its unsent work.
card_safe_to_restart = It is safe to restart the spare at any time. It is also safe if the old server comes back on.
card_spare_location = The spare is kept at
card_status_address = To open the status page
card_headquarters = Headquarters

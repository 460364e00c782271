//! What the next server needs for its status pages, drills and backups, stored beside the presence statistics.

mod legacy;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::keyring::KeyId;
use pallas_codec::signing::PublicKey;
use pallas_codec::versioned::{DecodeError, Format};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::ids::Member;
use pallas_wire::status::archive::AbsenceBound;
use pallas_wire::stripe::HolderId;
use serde::{Deserialize, Serialize};

use super::marks::DeviceMarks;
use super::{DeviceRecord, Presence, PresenceSnapshot};

const PAGE_FORMAT: Format = Format::new("presence statistics", 5);
const LEVEL_4_PAGE_FORMAT: Format = Format::new(PAGE_FORMAT.name, 4);
/// Bounds the size of the page at a site whose backups each get a new directory.
const MAX_BACKUP_PATH_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupRecord {
    /// Whether the server keeps a backup current by itself.
    pub is_scheduled: bool,
    /// The start of the last complete backup.
    pub unix_time: Option<u64>,
}

/// A server that has held an epoch of the site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerRecord {
    pub name: Arc<str>,
    /// The data keys that it had then, besides the initial one.
    pub key_ids: BTreeSet<KeyId>,
}

/// The part of a device's current absence in which no server observed the site.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct UnobservedAbsence {
    seconds: u64,
    bound: AbsenceBound,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SiteNotes {
    /// The server's wall clock.
    unix_time: Option<u64>,
    backup: BackupRecord,
    absences: BTreeMap<Member, UnobservedAbsence>,
    /// The paths of the backups that belong on separate disks. The page stores them after the notes.
    #[serde(skip)]
    backup_paths: BTreeSet<String>,
    /// The page stores them at its end, from format level 5.
    #[serde(skip)]
    servers: BTreeMap<PublicKey, ServerRecord>,
}

impl SiteNotes {
    pub fn end_absence(&mut self, member: Member) {
        self.absences.remove(&member);
    }
}

#[derive(Serialize, Deserialize)]
struct PresencePage(PresenceSnapshot, SiteNotes, DeviceMarks, BTreeSet<String>, BTreeMap<Member, HolderId>);

/// A page of version 5 appends the devices that are not known to run release 0.5, and the servers.
type PageWithReleases = (PresencePage, Option<BTreeSet<Member>>, BTreeMap<PublicKey, ServerRecord>);

impl Presence {
    /// Records this server's wall clock and its `own` backups, and returns the site's backup record.
    pub fn update_notes(&mut self, unix_time: u64, own: BackupRecord) -> BackupRecord {
        let inherited_time = self.inherited_backup.unix_time.filter(|&time| time <= unix_time);
        let backup = if own.is_scheduled || own.unix_time > inherited_time { own } else { self.inherited_backup };
        // A later time is stored with the next hourly snapshot.
        let classify_record =
            |record: BackupRecord| (record.is_scheduled, record.is_scheduled || record.unix_time.is_some());
        if classify_record(backup) != classify_record(self.notes.backup) {
            self.invalidate_snapshot();
        }
        (self.notes.unix_time, self.notes.backup) = (Some(unix_time), backup);
        backup
    }

    /// Records for each path of `destinations` whether its backup belongs on a separate disk.
    pub fn record_backup_paths(&mut self, destinations: &BTreeMap<String, bool>) {
        let known = self.notes.backup_paths.iter();
        let paths = known.chain(destinations.keys().filter(|path| !self.notes.backup_paths.contains(*path)));
        let separate = paths.filter(|path| destinations.get(*path) != Some(&false));
        let paths = BTreeSet::from_iter(separate.take(MAX_BACKUP_PATH_COUNT).cloned());
        if paths != self.notes.backup_paths {
            self.notes.backup_paths = paths;
            self.invalidate_snapshot();
        }
    }

    pub fn backup_paths(&self) -> &BTreeSet<String> {
        &self.notes.backup_paths
    }

    pub fn record_server(&mut self, key: PublicKey, record: ServerRecord) {
        if self.notes.servers.get(&key) != Some(&record) {
            self.notes.servers.insert(key, record);
            self.invalidate_snapshot();
        }
    }

    pub fn servers(&self) -> &BTreeMap<PublicKey, ServerRecord> {
        &self.notes.servers
    }

    /// Returns the payload of a new presence page, if the statistics have changed.
    pub fn encode_changed_page(&mut self) -> Option<Vec<u8>> {
        let page = PresencePage(
            self.take_changed_snapshot()?,
            self.notes.clone(),
            self.list_marks(),
            self.notes.backup_paths.clone(),
            self.holder_ids.clone(),
        );
        Some(if self.format_level >= FormatLevel::V0_5 {
            PAGE_FORMAT.encode::<PageWithReleases>(&(
                page,
                Some(self.list_outdated_members()),
                self.notes.servers.clone(),
            ))
        } else {
            LEVEL_4_PAGE_FORMAT.encode(&page)
        })
    }

    pub fn restore_page(&mut self, payload: &[u8]) -> Result<(), DecodeError> {
        let (PresencePage(snapshot, stored, marks, backup_paths, holder_ids), outdated_members, servers) =
            PAGE_FORMAT.decode_migrating(payload, legacy::PAGE_MIGRATIONS)?;
        self.restore_holder_ids(&holder_ids);
        self.page_unix_time = stored.unix_time;
        // A process that regains the epoch may read a page that it has written itself.
        if self.inherited_backup == BackupRecord::default() || snapshot.site_second > self.site_second {
            self.inherited_backup = stored.backup;
            if self.notes.backup == BackupRecord::default() {
                self.notes.backup = stored.backup;
            }
        }
        let elapsed_seconds = self.notes.unix_time.zip(stored.unix_time).map(|(now, then)| now.saturating_sub(then));
        let observed_seconds = self.site_second.saturating_sub(snapshot.site_second);
        for device in &snapshot.devices {
            if self.get_device(self.get_holder_id(device.member)).is_some() {
                continue;
            }
            let mut absence = stored.absences.get(&device.member).copied().unwrap_or_default();
            absence.seconds += elapsed_seconds.unwrap_or(0).saturating_sub(observed_seconds);
            if elapsed_seconds.is_none() {
                absence.bound = AbsenceBound::AtLeast;
            } else if device.last_seen_second == snapshot.site_second {
                absence.bound = AbsenceBound::AtMost;
            }
            self.notes.absences.insert(device.member, absence);
        }
        self.restore_snapshot(snapshot);
        self.restore_marks(&marks);
        if let Some(members) = outdated_members {
            self.restore_releases(&members);
        }
        self.notes.backup_paths.extend(backup_paths);
        self.notes.servers = servers.into_iter().chain(std::mem::take(&mut self.notes.servers)).collect();
        Ok(())
    }

    /// Returns the time until the first multiple of `period` after the restored page was written, or zero if that has
    /// passed. It uses the wall clock, or the site time if the page has none, so that no epoch starts a period anew.
    pub fn get_first_period_delay(&self, period: Duration) -> Duration {
        self.get_delay_after(self.page_unix_time, period)
    }

    /// Returns the time until the next multiple of `period`, on the same clock.
    pub fn get_next_period_delay(&self, period: Duration) -> Duration {
        self.get_delay_after(self.page_unix_time.and(self.notes.unix_time), period)
    }

    fn get_delay_after(&self, unix_time: Option<u64>, period: Duration) -> Duration {
        let (start, now) = unix_time.zip(self.notes.unix_time).unwrap_or((self.site_second, self.site_second));
        Duration::from_secs((start.min(now) + 1).next_multiple_of(period.as_secs().max(1)).saturating_sub(now))
    }

    /// Returns the absence of `device` in seconds of real time, which passes also while no server runs.
    pub fn estimate_real_absence(&self, device: &DeviceRecord) -> (u64, AbsenceBound) {
        let unobserved = self.notes.absences.get(&device.member).copied().unwrap_or_default();
        (self.get_absence(device).as_secs().saturating_add(unobserved.seconds), unobserved.bound)
    }
}

#[cfg(test)]
mod tests {
    use pallas_wire::time::Instant;

    use super::super::tests::create_member;
    use super::*;

    const HOUR: u64 = 3600;

    fn start_presence(unix_time: u64, page: Option<Vec<u8>>) -> Presence {
        let mut presence = Presence::new(Duration::from_secs(HOUR));
        presence.update_notes(unix_time, BackupRecord::default());
        page.into_iter().for_each(|page| presence.restore_page(&page).unwrap());
        presence
    }

    #[test]
    fn an_absence_includes_the_time_without_a_server_across_two_rebuilds() {
        let get_time = |hour| Instant(Duration::from_secs(hour * HOUR));
        let list_absences = |presence: &Presence| {
            [1, 2]
                .map(|index| presence.estimate_real_absence(presence.get_device(create_member(index).into()).unwrap()))
        };
        let encode_page = |presence: &mut Presence, version| match version {
            1 => Format::new(PAGE_FORMAT.name, 1).encode(&presence.take_changed_snapshot().unwrap()),
            2 => Format::new(PAGE_FORMAT.name, 2).encode(&(presence.take_changed_snapshot().unwrap(), &presence.notes)),
            _ => presence.encode_changed_page().unwrap(),
        };
        for (version, expected) in [
            (4, [(8 * HOUR, AbsenceBound::Exact), (6 * HOUR, AbsenceBound::AtMost)]),
            (2, [(8 * HOUR, AbsenceBound::Exact), (6 * HOUR, AbsenceBound::AtMost)]),
            (1, [(2 * HOUR, AbsenceBound::AtLeast), (0, AbsenceBound::AtLeast)]),
        ] {
            let mut first = start_presence(3 * HOUR, None);
            [1, 2].into_iter().for_each(|index| first.set_online(get_time(0), create_member(index), "tablet".into()));
            first.set_offline(get_time(1), create_member(1).into());
            first.advance_time(get_time(3));
            let mut second = start_presence(5 * HOUR, Some(encode_page(&mut first, version)));
            assert_eq!(list_absences(&start_presence(9 * HOUR, Some(encode_page(&mut second, version)))), expected);
        }
    }
}

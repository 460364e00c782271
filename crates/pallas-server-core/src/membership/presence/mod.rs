//! Which devices are online, which usually are, and which leave together.
//!
//! Statistics use *site time*: the seconds for which any server has observed the site. It survives a rebuild with the
//! statistics and depends on no wall clock.

mod history;
mod holder_ids;
mod marks;
mod night;
mod notes;
mod releases;
mod sleep;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::signing::PublicKey;
use pallas_wire::compatibility::{FormatLevel, Release};
use pallas_wire::ids::Member;
use pallas_wire::quorum::GENESIS_VOTER_COUNT;
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;
use serde::{Deserialize, Serialize};

use self::history::{AttendanceHistory, SLOT_COUNT, SlotSet};
use self::notes::SiteNotes;
pub use self::notes::{BackupRecord, ServerRecord};
use super::ensemble_rank;

/// A device is stable if it was online for at least this share of the observation window.
const STABLE_AVAILABILITY: f64 = 0.8;
/// Availability is measured over at least this many slots, so that a device's first shift does not make it stable.
const MIN_OBSERVATION_SLOTS: u64 = 24;
/// Counts as time online for every device, so that the order of connection does not matter in a new site.
const PRIOR_ONLINE_SECONDS: u64 = 60;
/// An absent holder counts as lost after this many slots.
const LOSS_SLOTS: u64 = 72;
/// An absence is usual up to this multiple of the longest that the device has returned from: a weekend, after nights.
const USUAL_ABSENCE_FACTOR: u64 = 4;
/// The record of an absent device is dropped after this many slots.
const RETENTION_SLOTS: u64 = 60 * 24;
/// A device whose sessions are shorter is a sleeping phone that wakes briefly.
const MIN_SESSION: Duration = Duration::from_secs(60);
/// How long a member whose writes failed stays out of the voter set and the ensemble.
const FAILURE_BACKOFF: Duration = Duration::from_secs(60);

/// What a server knows about one device store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceRecord {
    pub member: Member,
    pub name: Arc<str>,
    /// The space for fragments that the device last reported.
    pub free_bytes: u64,
    /// Whether the same device key has since connected with another store (rule I2).
    is_replaced: bool,
    first_seen_second: u64,
    last_seen_second: u64,
    history: AttendanceHistory,
    /// Present if the last valid credential is not that of the member key. The page stores it among the marks.
    #[serde(skip)]
    later_credential: Option<marks::CredentialKeys>,
    /// The release of the last connection, if it is known.
    #[serde(skip)]
    release: Option<Release>,
    #[serde(skip)]
    pub(super) session: SessionState,
}

/// The part of a record that only the current server process knows.
#[derive(Clone, Debug, Default)]
pub(super) struct SessionState {
    is_online: bool,
    pub is_charging: bool,
    is_revoked: bool,
    pub is_in_background: bool,
    sleep: sleep::SleepHistory,
    /// The space for fragments of new batches that the device last reported.
    pub(super) tail_free_bytes: Option<u64>,
    /// Whether the device counts as lost until it connects.
    is_marked_lost: bool,
    /// When `is_online` last changed, or the epoch started.
    pub changed_at: Instant,
    /// The number of consecutive sessions, up to the last, that were shorter than [`MIN_SESSION`].
    short_session_count: u32,
    failed_until: Instant,
    pub departures: SlotSet,
    is_departure_expected: bool,
    pub is_expected_after_quorum_loss: bool,
}

impl DeviceRecord {
    pub fn is_online(&self) -> bool {
        self.session.is_online
    }

    /// Returns whether the device may be added to a set or stripe. At most one store of a device key is (rule I2).
    pub fn is_eligible(&self) -> bool {
        self.session.is_online && !self.is_excluded()
    }

    pub fn is_replaced(&self) -> bool {
        self.is_replaced
    }

    /// Returns whether the device wakes only for seconds at a time.
    pub fn is_transient(&self, now: Instant) -> bool {
        self.session.is_in_background
            || (self.session.short_session_count >= 2 && now - self.session.changed_at < MIN_SESSION)
    }

    /// Returns whether the device can be counted on for the next hour or two, judging by the past week.
    pub fn is_staying(&self, now: Instant) -> bool {
        self.is_eligible() && !self.is_transient(now) && !self.session.is_departure_expected
    }

    /// Returns whether the store was replaced or its device revoked.
    pub fn is_excluded(&self) -> bool {
        self.is_replaced || self.session.is_revoked
    }

    /// Returns whether nothing waits for the store: it is excluded, or a recovery order has given it up.
    pub fn is_abandoned(&self) -> bool {
        self.is_excluded() || self.session.is_marked_lost
    }

    pub(super) fn has_failed(&self, now: Instant) -> bool {
        now < self.session.failed_until
    }
}

/// The part of [`Presence`] that the manifest stores.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PresenceSnapshot {
    site_second: u64,
    devices: Vec<DeviceRecord>,
}

pub struct Presence {
    pub ensemble_ranking: ensemble_rank::EnsembleRanking,
    /// The space for batches that a waiting write needs on each member of the ensemble, and until when.
    pub(crate) tail_requirement: (u64, Instant),
    /// The committed format level.
    pub(crate) format_level: FormatLevel,
    /// The level whose values new voters and ensemble members must decode. It is higher during an upgrade.
    pub(crate) member_format_level: FormatLevel,
    slot_seconds: u16,
    site_second: u64,
    /// The instant that corresponds to `site_second`.
    updated_at: Instant,
    /// When this server began to observe the devices.
    pub(super) observing_since: Instant,
    pub(super) devices: BTreeMap<HolderId, DeviceRecord>,
    /// The members whose holder id is not derived from their own store id.
    holder_ids: BTreeMap<Member, HolderId>,
    online_count: usize,
    daytime_awake_count: Option<f64>,
    /// The devices whose last report in this epoch said that they are charging.
    charging_count: usize,
    /// The slot of the last snapshot, or `None` if a device has been added since.
    snapshot_slot: Option<u64>,
    /// Whether the stored statistics are still to be read. No snapshot may replace them meanwhile.
    pub(crate) is_page_pending: bool,
    /// Applied to each record that is restored. A connected device is judged by its credential instead.
    revoked_keys: BTreeSet<PublicKey>,
    notes: SiteNotes,
    /// The record of the server that wrote the restored page.
    inherited_backup: BackupRecord,
    /// The wall clock of that server when it wrote the page.
    page_unix_time: Option<u64>,
}

impl Presence {
    pub fn new(slot_duration: Duration) -> Self {
        Self {
            ensemble_ranking: Default::default(),
            tail_requirement: Default::default(),
            format_level: FormatLevel::UNSET,
            member_format_level: FormatLevel::UNSET,
            slot_seconds: slot_duration.as_secs().clamp(1, u16::MAX.into()) as u16,
            site_second: 0,
            updated_at: Instant::default(),
            observing_since: Instant::default(),
            devices: BTreeMap::new(),
            holder_ids: BTreeMap::new(),
            online_count: 0,
            daytime_awake_count: None,
            charging_count: 0,
            snapshot_slot: None,
            is_page_pending: false,
            revoked_keys: BTreeSet::new(),
            notes: SiteNotes::default(),
            inherited_backup: BackupRecord::default(),
            page_unix_time: None,
        }
    }

    /// Resumes the site time with no device online.
    pub fn start_observing(&mut self, now: Instant) {
        (self.updated_at, self.observing_since) = (now, now);
        for session in self.devices.values_mut().map(|device| &mut device.session) {
            *session = SessionState { changed_at: now, departures: session.departures, ..SessionState::default() };
        }
        (self.online_count, self.charging_count, self.snapshot_slot) = (0, 0, None);
        self.is_page_pending = false;
    }

    /// Credits the time since the last call to the devices that are online.
    pub fn advance_time(&mut self, now: Instant) {
        let slot_seconds = u64::from(self.slot_seconds);
        loop {
            let seconds = (now - self.updated_at).as_secs().min(slot_seconds - self.site_second % slot_seconds);
            if seconds == 0 {
                return;
            }
            let slot = self.current_slot();
            self.site_second += seconds;
            self.updated_at = self.updated_at + Duration::from_secs(seconds);
            for device in self.devices.values_mut().filter(|device| device.is_online()) {
                device.history.add_online_time(slot, seconds as u16);
                device.last_seen_second = self.site_second;
            }
            if self.current_slot() != slot {
                self.devices.values_mut().for_each(|device| device.history.start_slot(slot + 1));
                let oldest_second = self.site_second.saturating_sub(RETENTION_SLOTS * slot_seconds);
                self.devices.retain(|_, device| device.last_seen_second >= oldest_second);
                self.update_predictions();
            }
        }
    }

    fn update_predictions(&mut self) {
        self.update_daytime_awake_count();
        self.predict_quorum_loss();
        let slot = self.current_slot();
        for device in self.devices.values_mut() {
            device.session.departures = device.history.find_departures(slot, self.slot_seconds);
            device.session.is_departure_expected = device.history.is_departure_expected(slot, self.slot_seconds);
        }
    }

    pub fn set_online(&mut self, now: Instant, member: Member, name: Arc<str>) {
        self.advance_time(now);
        self.notes.end_absence(member);
        for device in self.devices.values_mut().filter(|device| device.member.device_key == member.device_key) {
            device.is_replaced = device.member != member;
        }
        let device = self.devices.entry(self.get_holder_id(member)).or_insert_with(|| {
            self.snapshot_slot = None;
            DeviceRecord {
                member,
                name: name.clone(),
                free_bytes: 0,
                is_replaced: false,
                first_seen_second: self.site_second,
                last_seen_second: self.site_second,
                history: AttendanceHistory::default(),
                later_credential: None,
                release: None,
                session: SessionState::default(),
            }
        });
        self.online_count += usize::from(!device.is_online());
        device.name = name;
        device.session.is_marked_lost = false;
        let has_connected = std::mem::replace(&mut device.session.sleep.has_connected, true);
        device.session.sleep.last_absence = has_connected.then(|| now - device.session.changed_at);
        device.last_seen_second = self.site_second;
        (device.session.is_online, device.session.changed_at) = (true, now);
    }

    pub fn set_offline(&mut self, now: Instant, holder: HolderId) {
        self.advance_time(now);
        let Some(device) = self.devices.get_mut(&holder).filter(|device| device.is_online()) else { return };
        let (session, device_key) = (&mut device.session, device.member.device_key);
        let was_short = now - session.changed_at < MIN_SESSION;
        session.short_session_count = if was_short { session.short_session_count.saturating_add(1) } else { 0 };
        (session.is_online, session.changed_at) = (false, now);
        self.online_count -= 1;

        // If two stores of one device key were online, the remaining one is the device from now on.
        let departed = &self.devices[&holder];
        let is_sibling =
            |device: &DeviceRecord| device.member.device_key == device_key || device.shares_credential(departed);
        let sibling = self.devices.values().find(|device| device.is_online() && is_sibling(device));
        if let Some(sibling) = sibling.filter(|sibling| sibling.is_replaced) {
            let member = sibling.member;
            self.set_online(now, member, sibling.name.clone());
            self.replace_earlier_stores(member);
        }
    }

    pub fn set_free_bytes(&mut self, holder: HolderId, free_bytes: u64) {
        self.devices.entry(holder).and_modify(|device| device.free_bytes = free_bytes);
    }

    pub fn set_tail_free_bytes(&mut self, holder: HolderId, free_bytes: u64) {
        self.devices.entry(holder).and_modify(|device| device.session.tail_free_bytes = Some(free_bytes));
    }

    pub fn get_tail_free_bytes(&self, holder: HolderId) -> u64 {
        self.get_device(holder).and_then(|device| device.session.tail_free_bytes).unwrap_or(0)
    }

    /// Anticipates the space that a requested deletion frees.
    pub fn add_free_bytes(&mut self, holder: HolderId, bytes: u64) {
        self.devices.entry(holder).and_modify(|device| device.free_bytes = device.free_bytes.saturating_add(bytes));
    }

    pub fn set_charging(&mut self, holder: HolderId, is_charging: bool) {
        self.devices.entry(holder).and_modify(|device| device.session.is_charging = is_charging);
        self.charging_count = self.devices.values().filter(|device| device.session.is_charging).count();
    }

    pub fn set_background(&mut self, holder: HolderId, is_in_background: bool) {
        let Some(DeviceRecord { session, .. }) = self.devices.get_mut(&holder) else { return };
        session.is_in_background = is_in_background;
        if is_in_background {
            session.sleep.record_wake_up();
        }
    }

    pub fn record_revocation(&mut self, holder: HolderId) {
        self.devices.entry(holder).and_modify(|device| device.session.is_revoked = true);
    }

    pub fn record_failure(&mut self, now: Instant, holder: HolderId) {
        self.devices.entry(holder).and_modify(|device| device.session.failed_until = now + FAILURE_BACKOFF);
    }

    pub fn get_device(&self, holder: HolderId) -> Option<&DeviceRecord> {
        self.devices.get(&holder)
    }

    /// Iterates over all known devices in the order of their holder ids.
    pub fn iter(&self) -> impl Iterator<Item = (HolderId, &DeviceRecord)> + Clone {
        self.devices.iter().map(|(&holder, device)| (holder, device))
    }

    /// Returns the device's name, or its holder id if this server has no record of it.
    pub fn get_name(&self, holder: HolderId) -> String {
        self.get_device(holder).map_or_else(|| format!("holder {holder}"), |device| device.name.to_string())
    }

    pub fn device_count(&self) -> usize {
        self.devices.len()
    }

    pub fn is_replaced(&self, holder: HolderId) -> bool {
        self.get_device(holder).is_some_and(DeviceRecord::is_replaced)
    }

    pub fn online_count(&self) -> usize {
        self.online_count
    }

    pub fn is_online(&self, holder: HolderId) -> bool {
        self.get_device(holder).is_some_and(DeviceRecord::is_online)
    }

    pub fn is_lost(&self, device: &DeviceRecord) -> bool {
        device.is_abandoned() || self.get_absence(device).as_secs() >= LOSS_SLOTS * u64::from(self.slot_seconds)
    }

    /// Returns whether `holder` is unknown, but the statistics are too young to call it lost. A rebuild can lose them.
    pub fn is_unobserved(&self, holder: HolderId) -> bool {
        self.get_device(holder).is_none() && (self.is_page_pending || self.current_slot() < LOSS_SLOTS)
    }

    /// Returns false if a holder without a record has been absent for longer than records are kept.
    pub fn may_lack_records(&self) -> bool {
        self.is_page_pending || self.current_slot() < RETENTION_SLOTS
    }

    /// Returns whether `device` has returned from absences like its current one in the past week.
    pub(super) fn is_absence_usual(&self, device: &DeviceRecord) -> bool {
        let slot_seconds = u64::from(self.slot_seconds);
        let oldest_slot = self.current_slot().saturating_sub(SLOT_COUNT as u64 - 1);
        let slots =
            device.first_seen_second.div_ceil(slot_seconds).max(oldest_slot)..device.last_seen_second / slot_seconds;
        let longest_seconds = device.history.find_longest_absence(slots, self.slot_seconds) * slot_seconds;
        self.get_absence(device).as_secs() < USUAL_ABSENCE_FACTOR * longest_seconds
    }

    pub fn get_absence(&self, device: &DeviceRecord) -> Duration {
        Duration::from_secs(self.site_second.saturating_sub(device.last_seen_second))
    }

    /// Returns the share of the observation window in which `device` was online.
    pub fn get_availability(&self, device: &DeviceRecord) -> f64 {
        let slot_seconds = u64::from(self.slot_seconds);
        let window_seconds = (SLOT_COUNT as u64 - 1) * slot_seconds + self.site_second % slot_seconds;
        let min_seconds = (self.site_second / 2).min(MIN_OBSERVATION_SLOTS * slot_seconds);
        let observed_seconds =
            self.site_second.saturating_sub(device.first_seen_second).clamp(min_seconds, window_seconds);
        (device.history.total_seconds() + PRIOR_ONLINE_SECONDS) as f64
            / (observed_seconds + PRIOR_ONLINE_SECONDS) as f64
    }

    /// On a site's first day, attendance cannot tell a shift from the tablets. If enough devices charge, only they count.
    pub fn is_stable(&self, device: &DeviceRecord) -> bool {
        let needs_charger = self.current_slot() < MIN_OBSERVATION_SLOTS && self.charging_count >= GENESIS_VOTER_COUNT;
        !device.is_excluded()
            && (device.session.is_charging || !needs_charger)
            && self.get_availability(device) >= STABLE_AVAILABILITY
    }

    /// Returns the age of each completed slot of the observation window, with the devices that were online for most
    /// of it. The site's first slot is left out, because devices were still being set up in it.
    pub fn list_past_attendance(&self) -> impl Iterator<Item = (Duration, Vec<HolderId>)> {
        let current_slot = self.current_slot();
        (current_slot.saturating_sub(SLOT_COUNT as u64 - 1).max(1)..current_slot).map(move |slot| {
            let present = self.iter().filter(|(_, device)| device.history.was_present(slot, self.slot_seconds));
            let age = Duration::from_secs((current_slot - slot) * u64::from(self.slot_seconds));
            (age, present.map(|(holder, _)| holder).collect())
        })
    }

    /// Returns whether the last snapshot lacks a device or is from an earlier slot.
    pub fn has_changed_snapshot(&self) -> bool {
        !self.is_page_pending && self.snapshot_slot != Some(self.current_slot())
    }

    /// Records that the last snapshot was not stored.
    pub fn invalidate_snapshot(&mut self) {
        self.snapshot_slot = None;
    }

    pub fn take_changed_snapshot(&mut self) -> Option<PresenceSnapshot> {
        self.has_changed_snapshot().then(|| {
            self.snapshot_slot = Some(self.current_slot());
            PresenceSnapshot { site_second: self.site_second, devices: self.devices.values().cloned().collect() }
        })
    }

    /// Adopts the statistics of an earlier server, unless this one has observed the site for longer. A store that
    /// either server has seen replaced stays so until it connects.
    pub fn restore_snapshot(&mut self, snapshot: PresenceSnapshot) {
        let is_newer = snapshot.site_second > self.site_second;
        if is_newer {
            self.site_second = snapshot.site_second;
            for device in self.devices.values_mut() {
                device.history = AttendanceHistory::default();
                (device.first_seen_second, device.last_seen_second) = (self.site_second, self.site_second);
            }
        }
        for mut stored in snapshot.devices {
            let has_online_sibling = self
                .devices
                .values()
                .any(|device| device.member.device_key == stored.member.device_key && device.is_online());
            let holder = self.get_holder_id(stored.member);
            match self.devices.get_mut(&holder) {
                Some(device) => {
                    let has_connected = device.session.sleep.has_connected;
                    device.is_replaced |= stored.is_replaced && !has_connected;
                    if is_newer {
                        (device.first_seen_second, device.history) = (stored.first_seen_second, stored.history);
                    }
                    if !has_connected && (is_newer || stored.last_seen_second > device.last_seen_second) {
                        (device.last_seen_second, device.free_bytes) = (stored.last_seen_second, stored.free_bytes);
                    }
                }
                None => {
                    stored.is_replaced |= has_online_sibling;
                    stored.session.changed_at = self.observing_since;
                    self.devices.insert(holder, stored);
                }
            }
        }
        self.mark_revoked_devices();
        self.update_predictions();
    }

    fn current_slot(&self) -> u64 {
        self.site_second / u64::from(self.slot_seconds)
    }

    pub fn count_eligible_devices(&self) -> usize {
        self.devices.values().filter(|device| device.is_eligible()).count()
    }
}

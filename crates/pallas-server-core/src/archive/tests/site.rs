//! One archive with its devices. Every proposal commits at once, unless the test holds commits.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::cipher::DataKey;
use pallas_codec::entry::WritePosition;
use pallas_codec::keyring::Keyring;
use pallas_device_core::holder;
use pallas_device_core::memory_storage::MemoryStorage;
use pallas_device_core::storage::{Storage, Table};
use pallas_wire::access_point::AccessPoint;
use pallas_wire::airtime::CostSample;
use pallas_wire::compatibility::Release;
use pallas_wire::holder_message::{HolderRequest, HolderResponse};
use pallas_wire::stripe::Stripe;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::archive::memory_workspace::{MemoryFiles, MemoryWorkspace};
use crate::archive::worker::{WorkResult, WorkspaceIo, run_work};
use crate::archive::*;
use crate::link::Link;
use crate::link::link_model::LinkModel;
use crate::membership::presence::Presence;
use crate::membership::presence::tests::create_member;

pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_secs(60);
pub const ENTRY_BYTES: usize = 4096;
pub const ENTRIES_PER_STRIPE: usize = 50;
pub const LINK_BYTES_PER_SECOND: f64 = 6_250_000.0;
const ONE_WAY_DELAY: Duration = Duration::from_millis(10);
pub const KEYRING: Keyring = Keyring::new(DataKey([5; 32]));

#[derive(Clone, Copy, PartialEq)]
pub enum Behavior {
    Normal,
    /// Stays connected and answers nothing.
    Silent,
    /// Flips a bit in each range that it sends.
    Corrupting,
}

pub struct Device {
    pub member: Member,
    /// What the store was before it was repaired.
    pub original_member: Option<Member>,
    pub storage: MemoryStorage,
    pub behavior: Behavior,
    pub release: Release,
    /// How many times longer its messages occupy the link.
    pub airtime_factor: f64,
    pub uploaded_bytes: u64,
    pub section_turn_count: usize,
    pub is_online: bool,
}

enum Delivery {
    Request(HolderRequest),
    Response(HolderResponse),
}

pub struct Site {
    pub now: Instant,
    pub config: ArchiveConfig,
    pub presence: Presence,
    pub link: Link,
    pub archive: Archive,
    pub live: MemoryWorkspace<Bytes>,
    pub devices: Vec<Device>,
    pub root: ArchiveRoot,
    /// Every saved entry.
    pub expected_log: Vec<Bytes>,
    pub is_holding_commits: bool,
    /// The work that fails instead of running.
    pub is_failing: fn(&Work) -> bool,
    format_level: FormatLevel,
    scratch: MemoryWorkspace<Bytes>,
    proposal: Option<ArchiveRoot>,
    epoch: Epoch,
    /// By arrival time and sequence number, with the index of the device.
    deliveries: BTreeMap<(Instant, u64), (usize, Delivery)>,
    sequence: u64,
    medium: LinkModel<(usize, Delivery)>,
    /// Takes effect at the next start of a server.
    pub cell_count: usize,
    pub reports_cells: bool,
    replies: Vec<Result<AdminReply, AdminError>>,
    rng: ChaCha8Rng,
}

fn create_workspace(files: MemoryFiles) -> MemoryWorkspace<Bytes> {
    MemoryWorkspace::new(files, ENTRIES_PER_STRIPE)
}

/// No stripe can be ingested while the server's disk has a file with this hash.
pub const DISK_FILLING_STRIPE: Hash = Hash([0xff; 32]);

/// Returns the defaults, with a minute in place of an hour.
pub fn create_config() -> ArchiveConfig {
    ArchiveConfig {
        presence_slot: MINUTE,
        audit_interval: 24 * MINUTE,
        deletion_delay: 10 * SECOND,
        drill_interval: None,
        ..ArchiveConfig::default()
    }
}

/// For the tests whose expected figures assume 4 fragments for each of k.
pub fn create_unspread_config() -> ArchiveConfig {
    ArchiveConfig { max_expansion: 0.0, ..create_config() }
}

impl Site {
    pub fn start(device_count: usize) -> Self {
        Self::start_with(create_config(), device_count, 100_000_000)
    }

    pub fn start_with(config: ArchiveConfig, device_count: usize, capacity_bytes: u64) -> Self {
        let mut site = Self {
            now: Instant::default(),
            presence: Presence::new(config.presence_slot),
            link: Link::default(),
            archive: Archive::new(config.clone(), 0),
            config,
            live: create_workspace(MemoryFiles::default()),
            devices: Vec::new(),
            root: ArchiveRoot::default(),
            expected_log: Vec::new(),
            is_holding_commits: false,
            is_failing: |_| false,
            format_level: FormatLevel::CURRENT,
            scratch: create_workspace(MemoryFiles::default()),
            proposal: None,
            epoch: Epoch::default(),
            deliveries: BTreeMap::new(),
            sequence: 0,
            medium: LinkModel::new(1),
            cell_count: 1,
            reports_cells: false,
            replies: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(1),
        };
        site.start_server(MemoryFiles::default());
        site.add_devices(device_count, capacity_bytes);
        site.finish_restore();
        site.run_for(SECOND);
        site
    }

    pub fn set_format_level(&mut self, format_level: FormatLevel) {
        (self.format_level, self.archive.state.format_level) = (format_level, format_level);
    }

    pub fn add_devices(&mut self, count: usize, capacity_bytes: u64) {
        let indexes = self.devices.len()..self.devices.len() + count;
        for index in indexes.clone() {
            let storage = MemoryStorage { capacity_bytes: Some(capacity_bytes), ..MemoryStorage::default() };
            let (member, behavior) = (create_member(index), Behavior::Normal);
            self.devices.push(Device {
                member,
                original_member: None,
                storage,
                behavior,
                release: Release::CURRENT,
                airtime_factor: 1.0,
                uploaded_bytes: 0,
                section_turn_count: 0,
                is_online: false,
            });
        }
        self.connect(indexes);
    }

    /// Replaces the server with a new process that has `files` on its disk.
    pub fn start_server(&mut self, files: MemoryFiles) {
        self.proposal = None;
        self.epoch.number += 1;
        self.presence = Presence::new(self.config.presence_slot);
        self.link = Link::default();
        self.archive = Archive::new(self.config.clone(), self.epoch.into());
        self.set_format_level(self.format_level);
        let attachment_interval = self.live.attachment_interval;
        self.live = create_workspace(files);
        self.live.attachment_interval = attachment_interval;
        self.deliveries.clear();
        self.medium = LinkModel::new(self.cell_count);
        self.archive.start_epoch(self.now, &mut self.presence, &mut self.link, self.epoch, self.root.clone());
        for index in 0..self.devices.len() {
            self.devices[index].uploaded_bytes = 0;
            if self.devices[index].is_online {
                self.connect(index..index + 1);
            }
        }
    }

    /// Checks that the restored log is the sealed one, starts serving, and returns how long the restore took.
    pub fn finish_restore(&mut self) -> Duration {
        let started_at = self.now;
        self.run_until(|site| site.archive.is_restored());
        self.expected_log.truncate(self.root.sealed.write.0 as usize);
        assert!(self.live.log == self.expected_log, "the restored log differs from the sealed log");
        self.archive.on_serving(self.now, &mut self.presence, &mut self.link);
        self.now - started_at
    }

    pub fn rebuild_from_devices(&mut self) -> Duration {
        self.start_server(MemoryFiles::default());
        self.finish_restore()
    }

    pub fn connect(&mut self, indexes: Range<usize>) {
        for index in indexes {
            self.devices[index].is_online = true;
            if let Some(original) = self.devices[index].original_member {
                self.archive.transfer_fragments(
                    self.now,
                    &mut self.presence,
                    &mut self.link,
                    original,
                    self.devices[index].member,
                );
            }
            self.link.scheduler.record_round_trip(self.devices[index].member.into(), 2 * ONE_WAY_DELAY);
            let frequency_mhz = self.reports_cells.then_some(5_180 + 20 * (index % self.cell_count) as u16);
            let access_point =
                AccessPoint { frequency_mhz, bssid: frequency_mhz.map(|frequency| [frequency as u8; 6]) };
            self.link.scheduler.record_access_point(self.devices[index].member.into(), Some(access_point));
            self.archive.on_online(
                self.now,
                &mut self.presence,
                &mut self.link,
                self.devices[index].member,
                format!("device-{index}").into(),
            );
            self.presence.record_release(self.devices[index].member, self.devices[index].release);
            self.transmit(
                index,
                Delivery::Response(
                    pallas_device_core::space::FreeSpace::measure(&self.devices[index].storage).to_report(false),
                ),
            );
        }
    }

    pub fn connect_by_name(&mut self, names: &[String]) {
        for index in names.iter().map(|name| name.strip_prefix("device-").unwrap().parse::<usize>().unwrap()) {
            self.connect(index..index + 1);
        }
    }

    pub fn disconnect(&mut self, indexes: Range<usize>) {
        self.deliveries.retain(|_, (index, _)| !indexes.contains(index));
        for device in &mut self.devices[indexes] {
            device.is_online = false;
            self.archive.on_offline(self.now, &mut self.presence, &mut self.link, device.member);
        }
    }

    /// Appends random entries to the log and returns the position of the last.
    pub fn append_entries(&mut self, count: usize) -> WritePosition {
        for _ in 0..count {
            let mut entry = vec![0; ENTRY_BYTES];
            self.rng.fill_bytes(&mut entry);
            self.expected_log.push(entry.into());
        }
        self.live.log.extend_from_slice(&self.expected_log[self.live.log.len()..]);
        WritePosition(self.expected_log.len() as u64)
    }

    pub fn save_entries(&mut self, count: usize) {
        let point = LogPoint { write: self.append_entries(count), ..LogPoint::default() };
        self.archive.on_saved(self.now, &mut self.presence, &mut self.link, point, (count * ENTRY_BYTES) as u64);
    }

    pub fn is_sealed(&self) -> bool {
        self.root.sealed.write.0 == self.expected_log.len() as u64
    }

    pub fn seal_stripes(&mut self, stripe_count: usize) {
        self.save_entries(stripe_count * ENTRIES_PER_STRIPE);
        self.archive.request_seal(self.now, &mut self.presence, &mut self.link);
        self.run_until(Self::is_sealed);
    }

    pub fn send_admin_request(&mut self, body: AdminRequest) -> Result<AdminReply, AdminError> {
        self.archive.on_event(
            self.now,
            &mut self.presence,
            &mut self.link,
            ArchiveEvent::Requested { request: RequestId(0), body },
        );
        self.archive.on_tail_drained(self.now, &mut self.presence, &mut self.link);
        self.run_until(|site| !site.replies.is_empty());
        self.replies.remove(0)
    }

    pub fn manifest(&self) -> &Manifest {
        self.archive.manifest().unwrap()
    }

    pub fn get_status(&self) -> ArchiveStatus {
        self.archive.get_status(self.now, &self.presence)
    }

    pub fn sum_uploaded_bytes(&self) -> u64 {
        self.devices.iter().map(|device| device.uploaded_bytes).sum()
    }

    /// Returns whether each device holds exactly as many bytes as the manifest lists for it.
    pub fn is_storage_exact(&self) -> bool {
        self.devices.iter().all(|device| {
            device.storage.sum_value_bytes(Table::Fragments) == self.manifest().get_listed_bytes(device.member.into())
        })
    }

    /// Returns the lowest margin of a required stripe, by the listed fragments that the stores at `indexes` can read.
    pub fn compute_stored_margin(&mut self, indexes: impl IntoIterator<Item = usize>) -> i32 {
        let stripes = Vec::from_iter(self.manifest().iter_required_stripes().map(|stripe| Stripe::clone(stripe)));
        self.compute_stored_margin_of(stripes, indexes)
    }

    pub fn compute_stored_margin_of(&mut self, stripes: Vec<Stripe>, indexes: impl IntoIterator<Item = usize>) -> i32 {
        let get_entry = |index: usize| {
            (HolderId::from(self.devices[index].original_member.unwrap_or(self.devices[index].member)), index)
        };
        let indexes = BTreeMap::from_iter(indexes.into_iter().map(get_entry));
        let compute_margin = |stripe: Stripe| {
            let mut stored = stripe.clone();
            stored.locations.retain(|location| {
                let id = stripe.get_fragment_id(location.index);
                let request = HolderRequest::Read { request_id: 0, id, offset: 0, length: 1 };
                indexes.get(&location.holder).is_some_and(|&index| {
                    let responses = holder::handle_request(&mut self.devices[index].storage, request).unwrap();
                    matches!(responses[..], [HolderResponse::Data { data: Some(_), .. }])
                })
            });
            stored.compute_margin(|_| true)
        };
        stripes.into_iter().map(compute_margin).min().unwrap_or(i32::MAX)
    }

    pub fn corrupt_fragments(&mut self, indexes: Range<usize>) {
        for Device { storage, .. } in &mut self.devices[indexes] {
            for key in storage.list_keys(Table::Fragments, &[], usize::MAX).unwrap() {
                storage.corrupt_keys.insert((Table::Fragments, key));
            }
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.run_step(end) {}
    }

    #[track_caller]
    pub fn run_until(&mut self, predicate: impl Fn(&Self) -> bool) {
        let deadline = self.now + 120 * MINUTE;
        while !predicate(self) {
            assert!(self.run_step(deadline), "timeout; status: {:?}", self.get_status());
        }
    }

    /// Handles one output, delivery or timer. Returns false once `end` is reached.
    fn run_step(&mut self, end: Instant) -> bool {
        if self.handle_output() {
            return true;
        }
        let arrival = self.deliveries.keys().next().map(|&(time, _)| time);
        let deadlines = [arrival, self.archive.next_deadline(), self.medium.next_deadline()];
        self.now = deadlines.into_iter().flatten().fold(end, Instant::min);
        if self.medium.next_deadline().is_some_and(|time| time <= self.now) {
            if let Some(delivery) =
                self.medium.poll_departure(self.now).filter(|&(index, _)| self.devices[index].is_online)
            {
                self.sequence += 1;
                self.deliveries.insert((self.now + ONE_WAY_DELAY, self.sequence), delivery);
            }
            return true;
        }
        match self.deliveries.first_entry().filter(|entry| entry.key().0 <= self.now).map(|entry| entry.remove()) {
            Some((index, Delivery::Request(request))) => self.answer_request(index, request),
            Some((index, Delivery::Response(response))) => {
                self.measure_response(index, &response);
                self.archive.on_message(
                    self.now,
                    &mut self.presence,
                    &mut self.link,
                    self.devices[index].member,
                    response,
                )
            }
            None if self.archive.next_deadline() == Some(self.now) => {
                self.archive.on_timer(self.now, &mut self.presence, &mut self.link)
            }
            None => return false,
        }
        true
    }

    fn measure_response(&mut self, index: usize, response: &HolderResponse) {
        let HolderResponse::Data { data: Some(data), .. } = response else { return };
        if let Some(sample) = CostSample::simulate(data.len() as u64, self.get_airtime(index, data.len())) {
            self.link.record_cost(self.now, self.devices[index].member.into(), sample);
        }
    }

    fn get_airtime(&self, index: usize, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 * self.devices[index].airtime_factor / LINK_BYTES_PER_SECOND)
    }

    fn handle_output(&mut self) -> bool {
        if let Some((member, request)) = self.archive.poll_message() {
            let index = self.devices.iter().position(|device| device.member == member && device.is_online);
            index.into_iter().for_each(|index| self.transmit(index, Delivery::Request(request.clone())));
        } else if let Some(effect) = self.archive.poll_effect() {
            match effect {
                ArchiveEffect::Reply { result, .. } => self.replies.push(result),
                ArchiveEffect::Run { job, workspace, work } => {
                    let result = self.execute_work(workspace, work);
                    self.archive.on_event(
                        self.now,
                        &mut self.presence,
                        &mut self.link,
                        ArchiveEvent::Finished { job, result },
                    );
                }
            }
        } else if let Some(root) = self.archive.take_proposal(self.now, &mut self.presence, &mut self.link) {
            self.proposal = Some(root);
        } else if let Some(root) = self.proposal.take_if(|_| !self.is_holding_commits) {
            self.root = root;
            self.archive.on_committed(self.now, &mut self.presence, &mut self.link);
        } else {
            return false;
        }
        true
    }

    fn execute_work(&mut self, workspace: Workspace, work: Work) -> WorkResult {
        match (workspace, work) {
            (_, work) if (self.is_failing)(&work) => Err(WorkError::from_cause("injected failure")),
            (_, Work::IngestStripe(_) | Work::IngestOutline { .. })
                if self.live.read_stripe(DISK_FILLING_STRIPE).is_some() =>
            {
                Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into())
            }
            (_, Work::CompareScratch) if self.live.log.starts_with(&self.scratch.log) => Ok(WorkOutput::Done),
            (_, Work::DiscardScratch) => {
                self.scratch = create_workspace(MemoryFiles::default());
                Ok(WorkOutput::Done)
            }
            (Workspace::Live, work) => run_work(&mut self.live, &KEYRING, work),
            (_, work) => run_work(&mut self.scratch, &KEYRING, work),
        }
    }

    fn answer_request(&mut self, index: usize, request: HolderRequest) {
        let behavior = self.devices[index].behavior;
        if behavior == Behavior::Silent {
            return;
        }
        if request == HolderRequest::CancelReads {
            self.medium.discard_messages(index, |(sender, delivery)| {
                *sender == index && matches!(delivery, Delivery::Response(HolderResponse::Data { .. }))
            });
        }
        let Device { storage, release, .. } = &mut self.devices[index];
        let mut responses = holder::handle_request(storage, request.clone()).unwrap();
        if let HolderRequest::ComputeDigests { request_id, groups } = request {
            assert!(*release >= Release::V0_5, "device {index} cannot decode the request");
            let mut job = holder::DigestJob::new(request_id, &groups);
            responses.extend(std::iter::repeat_with(|| job.read_slice(storage).unwrap()).flatten().next());
        }
        for mut response in responses {
            if let HolderResponse::Data { data: Some(data), .. } = &mut response {
                self.devices[index].uploaded_bytes += data.len() as u64;
                if behavior == Behavior::Corrupting {
                    *data = data.iter().map(|byte| byte ^ 1).collect();
                }
            }
            self.devices[index].section_turn_count +=
                usize::from(matches!(response, HolderResponse::Rows { is_granted: true, .. }));
            if let HolderResponse::Rows { extracts, .. } = &mut response
                && behavior == Behavior::Corrupting
            {
                extracts.iter_mut().flatten().for_each(|(_, rows)| *rows = rows.iter().map(|byte| byte ^ 1).collect());
            }
            self.transmit(index, Delivery::Response(response));
        }
    }

    fn transmit(&mut self, index: usize, delivery: Delivery) {
        let encoded = match &delivery {
            Delivery::Request(request) => postcard::to_stdvec(request),
            Delivery::Response(response) => postcard::to_stdvec(response),
        };
        let airtime = self.get_airtime(index, encoded.unwrap().len());
        let is_uplink = matches!(delivery, Delivery::Response(_));
        self.medium.enqueue_message(self.now, index, is_uplink, airtime, (index, delivery));
    }
}

//! One site: the production archive, its devices and their link, driven by a queue of events.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use pallas_codec::signing::PublicKey;
use pallas_device_core::power::RESTRICTED_VOTER_WAIT_DURATION;
use pallas_server_core::archive::{AdminReply, Archive, ArchiveConfig, ArchiveEffect, ArchiveEvent};
use pallas_server_core::link::Link;
use pallas_server_core::membership::presence::Presence;
use pallas_wire::holder_message::{HolderRequest, HolderResponse};
use pallas_wire::ids::{Epoch, Member, StoreId};
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use crate::attendance::{Schedule, Seconds};
use crate::device::Device;
use crate::register::Register;
use crate::workspace::Workspace;

/// 50 Mbit/s.
pub const LINK_BYTES_PER_SECOND: f64 = 6_250_000.0;
const ROUND_TRIP: Duration = Duration::from_millis(25);
/// What a request and its response take of the link besides a fragment.
const MESSAGE_OVERHEAD_BYTES: usize = 250;
/// How long the server takes to notice the departure of a voter or an ensemble member.
pub const HEARTBEAT_TIMEOUT: Seconds = 6;
/// How long a voter stays awake in the background once it has found a serving server.
pub const VOTER_ROUND_DURATION: Seconds = 10;
/// How long the server takes to notice the departure of any other device.
const IDLE_TIMEOUT: Seconds = 70;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// A session of the device at this index starts or ends.
    SessionChange(usize),
    ConnectionTimeout(usize),
    Reconfiguration,
    Seal,
}

pub struct Site {
    pub now: Instant,
    pub presence: Presence,
    pub link: Link,
    pub archive: Archive,
    pub config: ArchiveConfig,
    pub selection_rng: ChaCha8Rng,
    pub devices: Vec<Device>,
    pub register: Register,
    pub online_count: usize,
    pub daily_photo_count: u64,
    pub last_reply: Option<AdminReply>,
    pub indexes_by_member: FxHashMap<Member, usize>,
    pub indexes_by_holder: FxHashMap<HolderId, usize>,
    pub workspace: Workspace,
    /// The wall time of the calls of [`Self::call_archive`].
    pub total_input_time: Duration,
    pub longest_input_time: Duration,
    events: BTreeSet<(Instant, Event)>,
    /// In the order of arrival, with the index of the sender.
    responses: VecDeque<(Instant, usize, HolderResponse)>,
    link_busy_until: Instant,
}

pub fn to_instant(time: Seconds) -> Instant {
    Instant(Duration::from_secs(time))
}

impl Site {
    /// Each of `schedules` comes with the space that its device has for fragments.
    pub fn new(
        config: ArchiveConfig,
        stripe_bytes: u64,
        schedules: Vec<(Schedule, u64)>,
        rng: &mut ChaCha8Rng,
    ) -> Self {
        let create_device = |(schedule, storage_bytes)| {
            let member = Member { device_key: PublicKey(rng.random()), store_id: StoreId::default() };
            Device::new(member, schedule, storage_bytes)
        };
        let devices: Vec<Device> = schedules.into_iter().map(create_device).collect();
        let mut site = Self {
            now: Instant::default(),
            workspace: Workspace::new(config.merge_policy, stripe_bytes),
            presence: Presence::new(config.presence_slot),
            link: Link::default(),
            archive: Archive::new(config.clone(), rng.random()),
            config,
            selection_rng: rng.clone(),
            register: Register::default(),
            online_count: 0,
            daily_photo_count: 0,
            last_reply: None,
            indexes_by_member: devices.iter().map(|device| device.member).zip(0..).collect(),
            indexes_by_holder: devices.iter().map(|device| device.member.into()).zip(0..).collect(),
            events: (0..devices.len()).map(|index| (Instant::default(), Event::SessionChange(index))).collect(),
            devices,
            responses: VecDeque::new(),
            link_busy_until: Instant::default(),
            total_input_time: Duration::ZERO,
            longest_input_time: Duration::ZERO,
        };
        site.archive.start_epoch(
            site.now,
            &mut site.presence,
            &mut site.link,
            Epoch { generation: 0, number: 1 },
            Default::default(),
        );
        site.handle_outputs();
        site.archive.on_serving(site.now, &mut site.presence, &mut site.link);
        site
    }

    pub fn call_archive<T>(&mut self, call: impl FnOnce(&mut Archive, Instant, &mut Presence, &mut Link) -> T) -> T {
        let start_time = std::time::Instant::now();
        let result = call(&mut self.archive, self.now, &mut self.presence, &mut self.link);
        let duration = start_time.elapsed();
        self.total_input_time += duration;
        self.longest_input_time = self.longest_input_time.max(duration);
        result
    }

    pub fn get_time(&self) -> Seconds {
        self.now.0.as_secs()
    }

    pub fn is_online(&self, member: &Member) -> bool {
        self.devices[self.indexes_by_member[member]].is_online
    }

    pub fn schedule_event(&mut self, delay: Seconds, event: Event) {
        self.events.insert((to_instant(self.get_time() + delay), event));
    }

    pub fn run_until(&mut self, end: Seconds) {
        let end = to_instant(end).max(self.now);
        loop {
            self.handle_outputs();
            let response_time = self.responses.front().map(|&(time, ..)| time);
            let event_time = self.events.first().map(|&(time, _)| time);
            let timer_time = self.archive.next_deadline();
            self.now = [response_time, event_time, timer_time].into_iter().flatten().fold(end, Instant::min);
            if let Some((_, index, response)) = self.responses.pop_front_if(|(time, ..)| *time == self.now) {
                if self.devices[index].is_online {
                    let member = self.devices[index].member;
                    self.call_archive(|archive, now, presence, link| {
                        archive.on_message(now, presence, link, member, response)
                    });
                }
            } else if event_time == Some(self.now)
                && let Some((_, event)) = self.events.pop_first()
            {
                self.record_write_availability();
                self.handle_event(event);
            } else if timer_time == Some(self.now) {
                self.call_archive(Archive::on_timer);
            } else {
                return;
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::SessionChange(index) => self.update_session(index),
            Event::ConnectionTimeout(index) if !self.devices[index].is_online => self.disconnect_device(index),
            Event::ConnectionTimeout(_) => {}
            Event::Reconfiguration => self.reconfigure_sets(),
            Event::Seal => self.seal_writes(),
        }
    }

    fn update_session(&mut self, index: usize) {
        let time = self.get_time();
        self.extend_voter_session(index);
        let device = &mut self.devices[index];
        let (member, is_in_use) = (device.member, device.schedule.is_online_at(time));
        let (is_online, is_in_range) =
            (is_in_use || time < device.awake_until, device.schedule.find_departure_time(time).is_some());
        let is_in_background = !is_in_use || (!is_in_range && !device.schedule.stays.is_empty());
        let was_online = std::mem::replace(&mut device.is_online, is_online);
        if let Some(change_time) = device.schedule.find_next_change(time) {
            self.schedule_event(change_time - time, Event::SessionChange(index));
        }
        self.online_count = self.online_count + usize::from(is_online) - usize::from(was_online);
        if is_online {
            self.disconnect_device(index);
            self.devices[index].is_connected = true;
            self.archive.on_online(self.now, &mut self.presence, &mut self.link, member, index.to_string().into());
            self.presence.set_background(member.into(), is_in_background);
            let capacity = self.devices[index].handle_request(HolderRequest::ReportCapacity);
            self.archive.on_message(self.now, &mut self.presence, &mut self.link, member, capacity);
            self.schedule_reconfiguration();
        } else if is_in_range {
            // A phone closes its connection before it sleeps.
            self.disconnect_device(index);
        } else if was_online {
            let timeout = if self.register.has_member(&member) { HEARTBEAT_TIMEOUT } else { IDLE_TIMEOUT };
            self.schedule_event(timeout, Event::ConnectionTimeout(index));
        }
    }

    /// Imitates the power policy of a voter under Doze whose user leaves the app while the site has no quorum.
    fn extend_voter_session(&mut self, index: usize) {
        let (time, Device { member, schedule, .. }) = (self.get_time(), &self.devices[index]);
        let is_use_ending = schedule.is_online_at(time.saturating_sub(1)) && !schedule.is_online_at(time);
        if let Some(departure_time) = schedule.find_departure_time(time).filter(|_| is_use_ending)
            && self.register.value.membership.is_voter(member)
        {
            let duration =
                if self.has_voter_quorum() { VOTER_ROUND_DURATION } else { RESTRICTED_VOTER_WAIT_DURATION.as_secs() };
            self.keep_awake(index, duration.min(departure_time - time));
        }
    }

    pub fn keep_awake(&mut self, index: usize, duration: Seconds) {
        self.devices[index].awake_until = self.get_time() + duration;
        self.schedule_event(duration, Event::SessionChange(index));
    }

    fn disconnect_device(&mut self, index: usize) {
        if std::mem::take(&mut self.devices[index].is_connected) {
            self.archive.on_offline(self.now, &mut self.presence, &mut self.link, self.devices[index].member);
            self.schedule_reconfiguration();
        }
    }

    fn handle_outputs(&mut self) {
        loop {
            if let Some((member, request)) = self.archive.poll_message() {
                self.deliver_request(self.indexes_by_member[&member], request);
            } else if let Some(effect) = self.archive.poll_effect() {
                match effect {
                    ArchiveEffect::Reply { result, .. } => self.last_reply = result.ok(),
                    ArchiveEffect::Run { job, work, .. } => {
                        let result = Ok(self.workspace.run_work(work));
                        let event = ArchiveEvent::Finished { job, result };
                        self.call_archive(|archive, now, presence, link| archive.on_event(now, presence, link, event));
                    }
                }
            } else if let Some(root) = self.archive.take_proposal(self.now, &mut self.presence, &mut self.link) {
                self.register.proposed_root = Some(root);
                self.commit_proposed_root();
            } else {
                return;
            }
        }
    }

    fn deliver_request(&mut self, index: usize, request: HolderRequest) {
        let data_bytes = if let HolderRequest::Store { data, .. } = &request { data.len() } else { 0 };
        let airtime = Duration::from_secs_f64((data_bytes + MESSAGE_OVERHEAD_BYTES) as f64 / LINK_BYTES_PER_SECOND);
        self.link_busy_until = self.link_busy_until.max(self.now) + airtime;
        if self.devices[index].is_online {
            let response = self.devices[index].handle_request(request);
            self.responses.push_back((self.link_busy_until + ROUND_TRIP, index, response));
        }
    }
}

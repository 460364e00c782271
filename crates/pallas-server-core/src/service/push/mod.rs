//! Decides when each device that follows subscriptions or change streams gets its next frame (rule W8).
//!
//! The devices wait in one queue, in the order in which they became due. In an overload the queue grows, so each gets
//! fewer frames, in which more changes have coalesced.

mod job;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_model::execution::push::{Follower, RecentChanges};
use pallas_wire::client_message::{ClientReply, SiteNotice, SiteState};
use pallas_wire::ids::ConnectionId;
use pallas_wire::push::{FollowSet, FrameReceipt};
use pallas_wire::time::Instant;

pub use self::job::FrameJob;
use self::job::{FrameTask, TaskOutcome};
use crate::context::Context;
use crate::link::{Class, Flow, MESSAGE_ACCESS_AIRTIME};
use crate::membership::roster::Roster;
use crate::{Effect, StoreEffect};

/// A frame costs two channel accesses whatever it carries, so a device's frames are further apart on a larger site.
const INTERVAL_PER_DEVICE: Duration = Duration::from_millis(10);
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// From this interval on, it grows only by the second value for each device, up to the third.
const USUAL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_INTERVAL_PER_DEVICE: Duration = Duration::from_millis(5);
const MAX_INTERVAL: Duration = Duration::from_secs(3);
/// A device without changes gets an empty frame after [`INTERVAL_PER_DEVICE`] for each device, and at least this time.
/// That advances its positions, and shows it their age.
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(4);
/// A device that is catching up moves back in the queue by this multiple of each frame's airtime. It thus finishes before
/// most others start, but a slow one cannot take the whole share.
const CATCH_UP_AIRTIME_MULTIPLE: u32 = 10;
/// A frame that is unanswered for this long no longer counts as on the link. It was lost, or its device sleeps or has left.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(200);
/// The limit on the frames in flight, for each cell. A queue delays their receipts, and so slows them within a round trip,
/// long before the link's shares react. A receipt also waits for the device's storage, so less would leave the link idle.
const MAX_UNANSWERED_AIRTIME: Duration = Duration::from_millis(40);
/// For this long after the start of service, overdue frames get the second limit, and let requests queue for longer. The
/// backlogs delay writes then anyway. journal/push.md has the trade-off.
const CATCH_UP_PERIOD: Duration = Duration::from_secs(60);
const MAX_CATCH_UP_AIRTIME: Duration = Duration::from_millis(120);
/// A frame is overdue after this long in the queue. The link returns to its usual limits as long after the last.
const OVERDUE_DELAY: Duration = Duration::from_secs(1);
const MAX_TASKS_PER_JOB: usize = 32;
const MIN_JOB_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
struct Subscriber {
    set_number: u64,
    /// `None` while a job has it.
    follower: Option<Follower>,
    /// Its key in the queue, or the last one that it had.
    due_time: Instant,
    last_frame_time: Instant,
    /// Whether the device waits for a frame, even an empty one.
    has_request: bool,
    /// That of the frame in flight.
    unanswered_airtime: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Push {
    subscribers: BTreeMap<ConnectionId, Subscriber>,
    /// Those that are neither in a job nor awaiting a receipt.
    queue: BTreeSet<(Instant, ConnectionId)>,
    /// Those of `queue` that have every saved write and wait for their heartbeat, with when a write may make each due.
    idle_connections: BTreeMap<ConnectionId, Instant>,
    /// A running job has its contents.
    recent: RecentChanges,
    has_running_job: bool,
    saved_position: WritePosition,
    last_job_time: Instant,
    service_start: Option<Instant>,
    unanswered_airtime: Duration,
    pub next_deadline: Option<Instant>,
}

impl Push {
    pub fn replace_follows(&mut self, context: &Context, connection: ConnectionId, set: FollowSet) {
        let Some(session) = context.sessions.get(&connection) else { return };
        let previous = self.subscribers.get(&connection);
        if previous.is_some_and(|previous| previous.set_number >= set.number) {
            return;
        }
        let due_time = previous.map_or(context.now, |previous| previous.due_time.min(context.now));
        self.remove_connection(connection);
        if !set.follows.is_empty() {
            self.queue.insert((due_time, connection));
        }
        let (set_number, follower) = (set.number, Some(Follower::new(set, session.peer.access.clone())));
        let subscriber = Subscriber { set_number, follower, due_time, has_request: true, ..Subscriber::default() };
        self.subscribers.insert(connection, subscriber);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        let Some(subscriber) = self.subscribers.remove(&connection) else { return };
        self.queue.remove(&(subscriber.due_time, connection));
        self.idle_connections.remove(&connection);
        self.unanswered_airtime -= subscriber.unanswered_airtime;
    }

    pub fn request_frame(&mut self, now: Instant, connection: ConnectionId) {
        self.subscribers.entry(connection).and_modify(|subscriber| subscriber.has_request = true);
        self.advance_due_time(connection, now);
    }

    pub fn handle_receipt(&mut self, now: Instant, connection: ConnectionId, receipt: &FrameReceipt) {
        let Some(subscriber) = self.subscribers.get_mut(&connection) else { return };
        if subscriber.follower.as_mut().is_some_and(|follower| follower.handle_receipt(receipt)) {
            self.unanswered_airtime -= std::mem::take(&mut subscriber.unanswered_airtime);
            let frame_time = subscriber.last_frame_time;
            self.enqueue_subscriber(now, connection, frame_time);
        }
    }

    pub fn on_tick(&mut self, now: Instant) {
        for subscriber in self.subscribers.values_mut().filter(|other| now - other.last_frame_time > RECEIPT_TIMEOUT) {
            self.unanswered_airtime -= std::mem::take(&mut subscriber.unanswered_airtime);
        }
        // No job would drop the values that an erasure removes.
        if self.subscribers.values().all(|subscriber| subscriber.follower.as_ref().is_some_and(Follower::is_empty)) {
            self.recent = RecentChanges::default();
        }
    }

    /// Starts the next job if that is due. A server without a quorum may have a successor, so it calls nothing current.
    pub fn run_due_work(&mut self, context: &mut Context, roster: &Roster, notice: &SiteNotice) {
        let now = context.now;
        if notice.saved_position > self.saved_position {
            self.saved_position = notice.saved_position;
            for (connection, earliest_time) in std::mem::take(&mut self.idle_connections) {
                self.advance_due_time(connection, earliest_time.max(now));
            }
        }
        let (has_hidden_stations, scheduler) = (context.link.has_hidden_stations(now), &mut context.link.scheduler);
        if now - *self.service_start.get_or_insert(now) < CATCH_UP_PERIOD
            && self.queue.first().is_some_and(|&(due_time, _)| now - due_time > OVERDUE_DELAY)
            && !has_hidden_stations
        {
            scheduler.shares.catch_up_end = now + OVERDUE_DELAY;
        }
        let max_airtime =
            if now < scheduler.shares.catch_up_end { MAX_CATCH_UP_AIRTIME } else { MAX_UNANSWERED_AIRTIME };
        let can_start = notice.state == SiteState::Serving
            && !self.has_running_job
            && self.unanswered_airtime < max_airtime * scheduler.get_cells().count_cells().max(1) as u32;
        let first_key = self.queue.first().filter(|_| can_start);
        self.next_deadline = first_key.map(|&(due_time, _)| due_time.max(self.last_job_time + MIN_JOB_INTERVAL));
        if self.next_deadline.is_some_and(|deadline| deadline <= now) {
            self.next_deadline = context.link.poll_message(now, Class::Subscription, Flow::Frames).err();
            if self.next_deadline.is_none() {
                self.start_job(context, roster);
            }
        }
    }

    fn start_job(&mut self, context: &mut Context, roster: &Roster) {
        let (now, heartbeat_interval) = (context.now, self.get_heartbeat_interval());
        let due_keys = self.queue.extract_if(..=(now, ConnectionId(u64::MAX)), |_| true).take(MAX_TASKS_PER_JOB);
        let tasks = due_keys.filter_map(|(_, connection)| {
            self.idle_connections.remove(&connection);
            let subscriber = self.subscribers.get_mut(&connection)?;
            Some(FrameTask {
                connection,
                set_number: subscriber.set_number,
                follower: subscriber.follower.take()?,
                cost: context.get_link_cost(connection),
                is_forced: std::mem::take(&mut subscriber.has_request)
                    || now >= subscriber.last_frame_time + heartbeat_interval,
                outcome: TaskOutcome::NotStarted,
            })
        });
        let effect = StoreEffect::BuildFrames(Box::new(FrameJob {
            tasks: tasks.collect(),
            recent: std::mem::take(&mut self.recent),
        }));
        context.emit_effect(Effect::Store { epoch: roster.epoch(), effect });
        (self.last_job_time, self.has_running_job) = (now, true);
    }

    pub fn finish_job(&mut self, context: &mut Context, roster: &Roster, job: FrameJob) {
        (self.recent, self.has_running_job) = (job.recent, false);
        for FrameTask { connection, set_number, follower, cost, is_forced, outcome } in job.tasks {
            // The device may have left, been revoked, or sent another set.
            let is_same_set = |subscriber: &&mut Subscriber| subscriber.set_number == set_number;
            let Some(subscriber) = self.subscribers.get_mut(&connection).filter(is_same_set) else { continue };
            subscriber.follower = Some(follower);
            match outcome {
                TaskOutcome::NotStarted => {
                    subscriber.has_request |= is_forced;
                    self.queue.insert((subscriber.due_time, connection));
                }
                TaskOutcome::Unchanged => self.enqueue_subscriber(context.now, connection, context.now),
                TaskOutcome::Frame { frame, byte_count } => {
                    let airtime = MESSAGE_ACCESS_AIRTIME + cost.get_airtime(byte_count);
                    (subscriber.last_frame_time, subscriber.unanswered_airtime) = (context.now, airtime);
                    subscriber.due_time = context.now.min(subscriber.due_time + airtime * CATCH_UP_AIRTIME_MULTIPLE);
                    self.unanswered_airtime += airtime;
                    if let Some(holder) = context.find_holder(connection) {
                        context.link.charge_message(context.now, Class::Subscription, holder, byte_count);
                    }
                    roster.send_reply(context, connection, ClientReply::Frame(frame));
                }
            }
        }
    }

    /// Queues a subscriber whose follows were last compared with the log at `check_time`.
    fn enqueue_subscriber(&mut self, now: Instant, connection: ConnectionId, check_time: Instant) {
        let (earliest_time, heartbeat_interval) = (check_time + self.get_interval(), self.get_heartbeat_interval());
        let Some(subscriber) = self.subscribers.get_mut(&connection) else { return };
        let Some(follower) = subscriber.follower.as_ref().filter(|follower| !follower.is_empty()) else { return };
        let heartbeat_time = subscriber.last_frame_time + heartbeat_interval;
        subscriber.due_time = if follower.is_catching_up() {
            subscriber.due_time
        } else if subscriber.has_request {
            now
        } else if follower.is_behind(self.saved_position) {
            earliest_time.min(heartbeat_time)
        } else {
            self.idle_connections.insert(connection, earliest_time);
            heartbeat_time
        };
        self.queue.insert((subscriber.due_time, connection));
    }

    fn advance_due_time(&mut self, connection: ConnectionId, time: Instant) {
        if let Some(subscriber) = self.subscribers.get_mut(&connection)
            && self.queue.remove(&(subscriber.due_time, connection))
        {
            subscriber.due_time = subscriber.due_time.min(time);
            self.queue.insert((subscriber.due_time, connection));
        }
    }

    fn get_interval(&self) -> Duration {
        let device_count = self.subscribers.len() as u32;
        (INTERVAL_PER_DEVICE * device_count)
            .clamp(MIN_INTERVAL, USUAL_INTERVAL)
            .max(MAX_INTERVAL.min(MIN_INTERVAL_PER_DEVICE * device_count))
    }

    fn get_heartbeat_interval(&self) -> Duration {
        MIN_HEARTBEAT_INTERVAL.max(INTERVAL_PER_DEVICE * self.subscribers.len() as u32)
    }
}

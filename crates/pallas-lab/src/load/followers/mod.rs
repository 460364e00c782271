//! The apps that follow records, by subscriptions or change streams, and how far each lags behind the saved writes.

mod stream;
mod subscription;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::Notify;

use super::Load;
use super::latency::{Measurement, RequestClass};
use crate::checker::{KeyPrefix, LogItem, Outcome};
use crate::scenario::CollectionShare;
use crate::site::Device;
use crate::workload::Key;

/// The documented bound on the lag of a subscription.
pub const MAX_CURRENT_LAG: Duration = Duration::from_secs(5);
const SERVICE_POLL_PERIOD: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FollowerKind {
    Subscription,
    Stream,
}

pub struct Follower {
    pub device: Arc<Device>,
    pub kind: FollowerKind,
    pub keys: KeyPrefix,
    /// Unique within the site.
    name: String,
    state: Mutex<FollowerState>,
    change_saved: Notify,
}

#[derive(Default)]
struct FollowerState {
    /// The app has all changes up to this position. `None` while a subscription is not complete.
    position: Option<u64>,
    /// The saved changes after `position`, each with the time of its author's receipt.
    undelivered: BTreeMap<u64, Instant>,
    /// Those of `undelivered` whose lag is still being measured.
    measurements: BTreeMap<u64, Measurement>,
    last_changed_id: Option<String>,
    /// The error code under a subscription's `failure`, unless it is transient.
    failure: Option<String>,
    /// The events of a stream since `recorded_position`.
    unrecorded: Vec<LogItem>,
    recorded_position: u64,
}

impl Follower {
    pub fn is_loaded(&self) -> bool {
        self.state.lock().position.is_some()
    }

    pub fn get_failure(&self) -> Option<String> {
        self.state.lock().failure.clone()
    }

    pub fn get_position(&self) -> Option<u64> {
        self.state.lock().position
    }

    /// Returns the age of the first change that the app lacks, zero if it has all, and `None` while it loads.
    pub fn get_lag(&self) -> Option<Duration> {
        let state = self.state.lock();
        state.position.map(|_| state.undelivered.values().next().map_or(Duration::ZERO, Instant::elapsed))
    }

    pub fn is_current(&self) -> bool {
        self.get_lag().is_some_and(|lag| lag <= MAX_CURRENT_LAG)
    }

    fn set_position(&self, load: &Load, position: Option<u64>) {
        let mut state = self.state.lock();
        state.position = position;
        let first_undelivered = position.map_or(0, |position| position + 1);
        state.undelivered = state.undelivered.split_off(&first_undelivered);
        let remaining = state.measurements.split_off(&first_undelivered);
        let finished = std::mem::replace(&mut state.measurements, remaining);
        finished.into_values().for_each(|measurement| load.finish_measurement(Some(measurement)));
    }

    fn add_change(&self, load: &Load, key: &Key, position: u64) {
        let class = match self.kind {
            FollowerKind::Subscription => RequestClass::SubscriptionChange,
            FollowerKind::Stream => RequestClass::StreamChange,
        };
        let (mut state, now) = (self.state.lock(), Instant::now());
        let is_measured = state.position.is_some() && self.device.is_connected();
        let measurement = is_measured.then(|| load.begin_measurement(class, &self.device, now));
        state.last_changed_id = Some(key.id.clone());
        if state.position >= Some(position) {
            load.finish_measurement(measurement);
        } else {
            state.undelivered.insert(position, now);
            state.measurements.extend(measurement.map(|measurement| (position, measurement)));
            self.change_saved.notify_one();
        }
    }

    /// Counts each undelivered change with its lag so far.
    pub(super) fn end_measurements(&self, load: &Load) {
        let measurements = std::mem::take(&mut self.state.lock().measurements);
        measurements.into_values().for_each(|measurement| load.finish_measurement(Some(measurement)));
    }
}

impl Load {
    pub fn list_followers(&self, kind: FollowerKind) -> Vec<Arc<Follower>> {
        self.followers.read().iter().filter(|follower| follower.kind == kind).cloned().collect()
    }

    /// Has the app on `device` follow a random part of a collection, which may take several followers.
    pub fn start_followers(
        self: &Arc<Self>,
        device: &Arc<Device>,
        kind: FollowerKind,
        share: &CollectionShare,
        rng: &mut impl Rng,
    ) -> Vec<Arc<Follower>> {
        let mut followers = self.followers.write();
        let first_index = followers.len();
        for (keys, index) in share.draw_prefixes(rng).into_iter().zip(first_index..) {
            let (device, name, (state, change_saved)) = (device.clone(), format!("lab-{index}"), Default::default());
            let follower = Arc::new(Follower { device, kind, keys, name, state, change_saved });
            followers.push(follower.clone());
            match kind {
                FollowerKind::Subscription => self.site.spawn_task(follower.poll_subscription(self.clone())),
                FollowerKind::Stream => self.site.spawn_task(follower.read_stream(self.clone())),
            };
        }
        followers[first_index..].to_vec()
    }

    /// Tells the followers of `key` that its author has the receipt of a write.
    pub(super) fn announce_change(&self, key: &Key, position: u64, outcome: Outcome) {
        let is_delivered = |follower: &Follower| match follower.kind {
            FollowerKind::Subscription => outcome.is_effective(),
            FollowerKind::Stream => outcome != Outcome::Lost,
        };
        for follower in self.followers.read().iter() {
            if follower.keys.contains_key(key) && is_delivered(follower) {
                follower.add_change(self, key, position);
            }
        }
    }

    /// Keeps outages out of the lag: a measurement ends when its device loses the serving server.
    pub(super) async fn end_interrupted_measurements(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SERVICE_POLL_PERIOD).await;
            let followers = self.followers.read().clone();
            let interrupted = followers.iter().filter(|follower| !self.site.is_served(&follower.device));
            interrupted.for_each(|follower| follower.end_measurements(&self));
        }
    }
}

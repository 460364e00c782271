//! Follows the pending writes of one device until other devices have copies of them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Deserialize;

use super::latency::{Measurement, RequestClass};
use super::{Load, api};
use crate::checker::{Event, RequestId};
use crate::site::Device;

/// A write that is saved sooner than this is never polled.
const POLL_PERIOD: Duration = Duration::from_secs(2);
const REQUIRED_COPY_COUNT: u32 = 2;

#[derive(Deserialize)]
struct WriteBody {
    #[serde(default)]
    copy_count: u32,
}

struct TrackedWrite {
    request: RequestId,
    write_id: String,
    accepted: Instant,
    measurement: Option<Measurement>,
}

#[derive(Default)]
pub struct CopyTracker {
    /// The accepted writes that are neither saved nor copied, oldest first.
    uncopied: Mutex<VecDeque<TrackedWrite>>,
    /// The newest copied write of each producer, unless it is known to be saved.
    last_copied_ids: Mutex<Vec<String>>,
}

impl CopyTracker {
    /// `measurement` is that of the time until the write is saved.
    pub(super) fn add_write(
        &self,
        load: &Load,
        request: RequestId,
        write_id: String,
        measurement: Option<&Measurement>,
    ) {
        let measurement =
            measurement.map(|other| load.latencies.lock().begin_related_request(RequestClass::Copy, other));
        self.uncopied.lock().push_back(TrackedWrite { request, write_id, accepted: Instant::now(), measurement });
    }

    /// Ends the tracking of the oldest unsettled write.
    pub(super) fn remove_write(&self, load: &Load, write_id: &str, is_saved: bool) {
        let tracked = self.uncopied.lock().pop_front_if(|tracked| tracked.write_id == write_id);
        if is_saved {
            load.finish_measurement(tracked.and_then(|tracked| tracked.measurement));
            self.last_copied_ids.lock().retain(|copied_id| copied_id != write_id);
        }
    }

    /// Lists the writes up to which carriers may still have to deliver.
    pub fn list_last_copied_ids(&self) -> Vec<String> {
        self.last_copied_ids.lock().clone()
    }

    pub(super) async fn poll_copy_counts(&self, load: &Arc<Load>, device: &Device) {
        loop {
            tokio::time::sleep(POLL_PERIOD.mul_f64(rand::random_range(0.5..1.5))).await;
            let is_due = self.uncopied.lock().front().is_some_and(|tracked| tracked.accepted.elapsed() >= POLL_PERIOD);
            if is_due
                && device.node.is_listening()
                && let Some((write_id, copy_count)) = self.find_last_copied(load, device).await
            {
                self.record_copies(load, write_id, copy_count);
            }
        }
    }

    /// The copied writes are a prefix, so this bisects, after one request for the oldest.
    async fn find_last_copied(&self, load: &Load, device: &Device) -> Option<(String, u32)> {
        let (mut start, mut end, mut found) = (0, self.uncopied.lock().len(), None);
        while start < end {
            let index = if start == 0 { 0 } else { start.midpoint(end) };
            let write_id = self.uncopied.lock().get(index)?.write_id.clone();
            match api::fetch_optional::<WriteBody>(&load.site, device, format!("/v1/writes/{write_id}")).await {
                Some(WriteBody { copy_count: copy_count @ REQUIRED_COPY_COUNT.. }) => {
                    (start, found) = (index + 1, Some((write_id, copy_count)));
                }
                _ => end = index,
            }
        }
        found
    }

    /// Ends the tracking of the writes up to `last_id`. Earlier ones have at least as many copies.
    fn record_copies(&self, load: &Load, last_id: String, copy_count: u32) {
        let mut uncopied = self.uncopied.lock();
        let Some(index) = uncopied.iter().position(|tracked| tracked.write_id == last_id) else { return };
        for TrackedWrite { request, measurement, .. } in uncopied.drain(..=index) {
            load.site.recorder.record(Event::Copied { request, copy_count });
            load.finish_measurement(measurement);
        }
        let get_producer = |write_id: &str| write_id.split_once('-').map(|(producer, _)| producer.to_owned());
        let mut last_ids = self.last_copied_ids.lock();
        last_ids.retain(|other| get_producer(other) != get_producer(&last_id));
        last_ids.push(last_id);
    }
}

//! The app on one device. It sends writes one at a time, which defines their order, and awaits their saving.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Load;
use super::api::{create_background_upload_request, create_upload_request, create_wait_request, create_write_request};
use super::copies::CopyTracker;
use super::latency::Measurement;
use super::photos::Photo;
use crate::checker::{Consistency, Event, RequestId, WriteReply};
use crate::site::{Device, RequestError};
use crate::workload::{Key, TraceLine};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The author reads back one write in this many at once, which tests that it sees its own writes.
const READ_BACK_INTERVAL: u64 = 20;

pub struct Client {
    pub device: Arc<Device>,
    pub copies: CopyTracker,
    state: Mutex<ClientState>,
    write_queued: Notify,
    write_accepted: Notify,
}

#[derive(Default)]
struct ClientState {
    /// [`Load`] bounds the total length of all clients' queues.
    queued: VecDeque<(ScheduledWrite, TraceLine<'static>)>,
    /// The device's outbox bounds this queue.
    accepted: VecDeque<(ScheduledWrite, RequestId, String)>,
    /// The indexes of the writes that are neither saved nor given up.
    unsettled: BTreeSet<u64>,
    scheduled_count: u64,
    last_saved: Option<(Instant, Key)>,
}

struct ScheduledWrite {
    index: u64,
    /// The record, also for a photo.
    key: Key,
    photo: Option<Photo>,
    measurement: Option<Measurement>,
}

impl Client {
    pub(super) fn new(device: Arc<Device>) -> Self {
        Self {
            device,
            copies: CopyTracker::default(),
            state: Mutex::default(),
            write_queued: Notify::new(),
            write_accepted: Notify::new(),
        }
    }

    /// Queues `line`, or else the upload of the `photo` that it stands for.
    pub(super) fn queue_write(&self, line: TraceLine<'static>, photo: Option<Photo>, measurement: Option<Measurement>) {
        let (key, value_bytes) = match &photo {
            Some(photo) => (photo.key.clone(), photo.size),
            None => (line.to_key(), line.get_value_text().map_or(0, str::len)),
        };
        self.device.largest_write_bytes.fetch_max(value_bytes as u64, std::sync::atomic::Ordering::Relaxed);
        let mut state = self.state.lock();
        let index = state.scheduled_count;
        state.scheduled_count += 1;
        state.unsettled.insert(index);
        state.queued.push_back((ScheduledWrite { index, key, photo, measurement }, line));
        self.write_queued.notify_one();
    }

    pub fn get_scheduled_count(&self) -> u64 {
        self.state.lock().scheduled_count
    }

    /// Returns whether each of the first `count` writes is saved or given up.
    pub fn has_settled_writes(&self, count: u64) -> bool {
        self.state.lock().unsettled.first().is_none_or(|index| *index >= count)
    }

    pub fn count_unsettled_writes(&self) -> usize {
        self.state.lock().unsettled.len()
    }

    /// Returns when the latest write was seen to be saved, and its key.
    pub fn get_last_saved(&self) -> Option<(Instant, Key)> {
        self.state.lock().last_saved.clone()
    }

    async fn wait_for_item<T>(&self, notify: &Notify, get_queue: fn(&mut ClientState) -> &mut VecDeque<T>) -> T {
        loop {
            if let Some(item) = get_queue(&mut self.state.lock()).pop_front() {
                return item;
            }
            notify.notified().await;
        }
    }

    pub(super) async fn send_writes(self: Arc<Self>, load: Arc<Load>) {
        let (site, node) = (&load.site, &self.device.node);
        loop {
            let (write, line) = self.wait_for_item(&self.write_queued, |state| &mut state.queued).await;
            load.counters.lock().sent_writes += 1;
            if write.photo.is_some() && site.spec.scenario.workload.background_photos {
                tokio::spawn(self.clone().upload_in_background(load.clone(), write, line));
                continue;
            }
            let http_request = write.photo.as_ref().map_or_else(|| create_write_request(&line), create_upload_request);
            let request = site.recorder.record_write(&node.name, &node.credential_name, &line);
            let response = loop {
                match site.send_request(node, &http_request).await {
                    Err(RequestError::NotSent) => tokio::time::sleep(RETRY_DELAY).await,
                    result => break result.ok(),
                }
            };
            let reply = response.and_then(|response| site.parse_response(node, &response, WriteReply::parse));
            let Some(WriteReply::Pending { write_id }) = reply else {
                self.settle_write(&load, write, request, reply);
                continue;
            };
            site.recorder
                .record(Event::WriteReply { request, reply: WriteReply::Pending { write_id: write_id.clone() } });
            if write.index % READ_BACK_INTERVAL == READ_BACK_INTERVAL - 1 {
                load.spawn_read(self.device.clone(), write.key.clone(), Consistency::Available, None);
            }
            self.copies.add_write(&load, request, write_id.clone(), write.measurement.as_ref());
            self.state.lock().accepted.push_back((write, request, write_id));
            self.write_accepted.notify_one();
        }
    }

    /// Sends one request, which ends when the photo is saved. The record gives it a node of its own, because it has no
    /// order among the device's writes.
    async fn upload_in_background(self: Arc<Self>, load: Arc<Load>, write: ScheduledWrite, line: TraceLine<'static>) {
        let (site, node, Some(photo)) = (&load.site, &self.device.node, &write.photo) else { return };
        let request =
            site.recorder.record_write(&format!("{}/{}", node.name, photo.format_name()), &node.credential_name, &line);
        let response = site.send_request(node, &create_background_upload_request(photo)).await.ok();
        let reply = response.and_then(|response| site.parse_response(node, &response, WriteReply::parse));
        // The id of a pending upload is that of its placeholder, which the record does not track.
        self.settle_write(&load, write, request, reply.filter(|reply| !matches!(reply, WriteReply::Pending { .. })));
    }

    /// Polls only the oldest accepted write, because a device's writes are saved in order.
    pub(super) async fn await_saves(self: Arc<Self>, load: Arc<Load>) {
        let (site, node) = (&load.site, &self.device.node);
        loop {
            let (write, request, write_id) =
                self.wait_for_item(&self.write_accepted, |state| &mut state.accepted).await;
            let http_request = create_wait_request(&write_id);
            let reply = loop {
                let response = site.send_request(node, &http_request).await.ok();
                match response.and_then(|response| site.parse_response(node, &response, WriteReply::parse)) {
                    Some(WriteReply::Pending { .. }) => {}
                    None | Some(WriteReply::Error { status: 500.., .. }) => tokio::time::sleep(RETRY_DELAY).await,
                    reply => break reply,
                }
            };
            self.copies.remove_write(&load, &write_id, matches!(reply, Some(WriteReply::Saved { .. })));
            self.settle_write(&load, write, request, reply);
        }
    }

    pub(super) async fn track_copies(self: Arc<Self>, load: Arc<Load>) {
        self.copies.poll_copy_counts(&load, &self.device).await;
    }

    /// Ends the tracking of a write. Without a `reply` its result is unknown, and it is not sent again.
    fn settle_write(&self, load: &Arc<Load>, write: ScheduledWrite, request: RequestId, reply: Option<WriteReply>) {
        let is_saved = matches!(reply, Some(WriteReply::Saved { .. }));
        if let Some(reply) = reply.clone() {
            load.site.recorder.record(Event::WriteReply { request, reply });
        }
        if let Some(WriteReply::Saved { position, outcome, .. }) = reply {
            match &write.photo {
                Some(photo) if outcome.is_effective() => load.add_saved_photo(&self.device, photo),
                Some(_) => {}
                None => load.announce_change(&write.key, position, outcome),
            }
        }
        let mut state = self.state.lock();
        state.unsettled.remove(&write.index);
        if is_saved {
            state.last_saved = Some((Instant::now(), write.key));
            load.counters.lock().saved_writes += 1;
            load.finish_measurement(write.measurement);
        } else {
            load.counters.lock().failed_writes += 1;
        }
    }
}

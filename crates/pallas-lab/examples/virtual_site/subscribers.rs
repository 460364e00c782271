//! Devices that subscribe to patients, and how far they lag.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use pallas_codec::entry::{Operation, WritePosition};
use pallas_model::record::apply_operation;
use pallas_wire::query::Selection;
use pallas_wire::write::Change;
use tokio::time::Instant;

use crate::device::SharedDevice;
use crate::load::{FIRST_TRACE_LINE, generate_changes};
use crate::site::Site;
use crate::{Options, wait_until};

pub const COLLECTION: &str = "patients";
/// The subscribers load only the cards that the first this many writes of the load edit.
const PRELOADED_LINE_COUNT: usize = 45_000;
const CURRENT_SHARE: f64 = 0.95;

fn get_prefix(options: &Options, index: usize) -> String {
    if options.subscribe_to_all { String::new() } else { format!("{:x}", index % 16) }
}

/// Saves the cards as they were before the load, so that its writes edit them, and has the subscribers load them.
pub async fn start_subscriptions(options: &Options, devices: &[SharedDevice]) {
    if options.subscribers == 0 {
        return;
    }
    let is_card = |(_, change): &(usize, Change)| change.key.collection == COLLECTION;
    let live = generate_changes(options, FIRST_TRACE_LINE).take(PRELOADED_LINE_COUNT).filter(is_card);
    let mut cards = BTreeMap::from_iter(live.map(|(_, change)| (change.key, None)));
    for (_, change) in generate_changes(options, 0).take(FIRST_TRACE_LINE as usize) {
        if let Some(card) = cards.get_mut(&change.key) {
            *card = apply_operation(card.as_ref(), change.operation, &change.value).unwrap();
        }
    }
    for (index, device) in devices[..options.subscribers].iter().enumerate() {
        device
            .lock()
            .subscribe(Selection::Prefix { collection: COLLECTION.into(), prefix: get_prefix(options, index) });
    }
    wait_until(|| devices[..options.subscribers].iter().all(|device| !device.lock().positions.is_empty())).await;
    for (key, card) in cards {
        card.into_iter()
            .for_each(|card| devices[0].lock().submit_write(Change::new(key.clone(), Operation::Put, card)));
    }
    wait_until(|| devices[0].lock().pending_writes.is_empty()).await;
    let position = devices[0].lock().machine.get_status().saved_position;
    wait_until(|| devices[..options.subscribers].iter().all(|device| has_reached(device, position))).await;
}

fn has_reached(device: &SharedDevice, position: WritePosition) -> bool {
    device.lock().positions.last().is_some_and(|&(reached, _)| reached >= position)
}

impl Site {
    fn list_subscribers_in_range(&self) -> Vec<usize> {
        (0..self.options.subscribers).filter(|&index| self.is_in_range(index)).collect()
    }

    /// Waits until nearly all subscribers have what is saved now.
    pub async fn wait_for_subscribers(&self) {
        let positions = self.devices.iter().map(|device| device.lock().machine.get_status().saved_position);
        let position = positions.max().unwrap_or_default();
        wait_until(|| {
            let indexes = self.list_subscribers_in_range();
            let current_count = indexes.iter().filter(|&&index| has_reached(&self.devices[index], position)).count();
            current_count as f64 >= CURRENT_SHARE * indexes.len() as f64
        })
        .await;
    }

    /// Returns the sorted lag of each subscriber behind each of its changes that was saved within `times`.
    pub fn list_lags(&self, times: Range<Instant>) -> Vec<Duration> {
        let changes = Vec::from_iter(self.devices.iter().flat_map(|device| device.lock().saved_cards.clone()));
        let mut lags = Vec::new();
        for index in self.list_subscribers_in_range() {
            let (prefix, device) = (get_prefix(&self.options, index), self.devices[index].lock());
            for (_, position, time) in
                changes.iter().filter(|(id, _, time)| id.starts_with(&prefix) && times.contains(time))
            {
                let arrival = device.positions.get(device.positions.partition_point(|(reached, _)| reached < position));
                lags.push(arrival.map_or(Duration::MAX, |&(_, arrival_time)| arrival_time - *time));
            }
        }
        lags.sort_unstable();
        lags
    }
}

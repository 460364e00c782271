//! The first loads of one `subscribe` event.

use std::time::Duration;

use serde::Serialize;

use super::Spread;
use crate::scenario::CollectionShare;
use crate::statistics::{Histogram, Percentiles};

pub struct SubscriptionLoads {
    start: Duration,
    share: CollectionShare,
    /// A load counts as infinite until it has finished.
    times: Histogram,
    failed_count: u64,
    link_bytes: Vec<u64>,
    cache_bytes: Vec<u64>,
}

#[derive(Serialize)]
pub struct SubscriptionLoadReport {
    pub start_s: f64,
    collection: String,
    share: f64,
    pub time_ms: Percentiles,
    failed_count: u64,
    pub(super) link_bytes: Spread,
    pub(super) cache_bytes: Spread,
}

impl SubscriptionLoads {
    pub fn new(start: Duration, share: CollectionShare, device_count: usize) -> Self {
        let mut times = Histogram::default();
        times.infinite_count = device_count as u64;
        Self { start, share, times, failed_count: 0, link_bytes: Vec::new(), cache_bytes: Vec::new() }
    }

    pub fn add_load(&mut self, duration: Duration, link_bytes: u64, cache_bytes: u64) {
        self.times.infinite_count -= 1;
        self.times.record_duration(duration);
        self.link_bytes.push(link_bytes);
        self.cache_bytes.push(cache_bytes);
    }

    pub fn add_failure(&mut self) {
        self.failed_count += 1;
    }

    pub fn have_ended(&self) -> bool {
        self.times.infinite_count == self.failed_count
    }

    pub fn build_report(&self) -> SubscriptionLoadReport {
        SubscriptionLoadReport {
            start_s: self.start.as_secs_f64(),
            collection: self.share.collection.clone(),
            share: self.share.share,
            time_ms: self.times.compute_percentiles(),
            failed_count: self.failed_count,
            link_bytes: self.link_bytes.iter().copied().collect(),
            cache_bytes: self.cache_bytes.iter().copied().collect(),
        }
    }
}

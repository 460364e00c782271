//! Latencies by phase, device group and write size. A request belongs to the phase in which it was scheduled.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Serialize;

use crate::statistics::{Histogram, Percentiles};

const WRITE_SIZE_LIMITS: [usize; 4] = [500, 4_000, 100_000, 16 << 20];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestClass {
    Read,
    Write {
        max_value_bytes: usize,
    },
    Search,
    Photo,
    Download,
    /// The way of one saved change to one subscription.
    SubscriptionChange,
    StreamChange,
    /// The time until a write has two copies on other devices, or is saved.
    Copy,
}

impl RequestClass {
    pub fn from_value_size(bytes: usize) -> Self {
        let limit = WRITE_SIZE_LIMITS.into_iter().find(|limit| bytes <= *limit);
        Self::Write { max_value_bytes: limit.unwrap_or(usize::MAX) }
    }

    fn is_write(self) -> bool {
        matches!(self, Self::Write { .. })
    }
}

/// A request that counts as infinitely slow until it is passed to [`Latencies::finish_request`].
#[derive(Debug)]
pub struct Measurement {
    phase_index: usize,
    class: RequestClass,
    group_index: usize,
    scheduled: Instant,
}

struct Phase {
    name: String,
    start: Duration,
    /// By class and index of the device group.
    histograms: BTreeMap<(RequestClass, usize), Histogram>,
    longest_pause: Duration,
}

pub struct Latencies {
    phases: Vec<Phase>,
    last_save_time: Option<Instant>,
}

#[derive(Debug, Serialize)]
pub struct PhaseReport {
    /// The events with which the phase begins.
    pub name: String,
    pub start_s: f64,
    pub time_to_saved_ms: Percentiles,
    pub read_ms: Percentiles,
    #[serde(flatten)]
    pub app: AppLatencies,
    /// The longest time in which no write was saved, of those that ended in this phase.
    pub longest_pause_ms: u128,
    pub time_to_saved_ms_by_size: Vec<SizeReport>,
    pub time_to_saved_ms_by_group: BTreeMap<String, Percentiles>,
    pub read_ms_by_group: BTreeMap<String, Percentiles>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct AppLatencies {
    pub search_ms: Percentiles,
    pub photo_saved_ms: Percentiles,
    pub download_ms: Percentiles,
    pub subscription_lag_ms: Percentiles,
    pub stream_lag_ms: Percentiles,
    pub time_to_copied_ms: Percentiles,
}

#[derive(Debug, Serialize)]
pub struct SizeReport {
    max_value_bytes: usize,
    #[serde(flatten)]
    percentiles: Percentiles,
}

impl Default for Latencies {
    fn default() -> Self {
        let name = "before the first event".to_owned();
        Self {
            phases: vec![Phase {
                name,
                start: Duration::ZERO,
                histograms: BTreeMap::new(),
                longest_pause: Duration::ZERO,
            }],
            last_save_time: None,
        }
    }
}

impl Latencies {
    /// Begins a phase at the event `name`. Simultaneous events share one phase.
    pub fn begin_phase(&mut self, start: Duration, name: &str) {
        match self.phases[1..].last_mut() {
            Some(phase) if phase.start == start => phase.name += &format!("; {name}"),
            _ => self.phases.push(Phase {
                name: name.to_owned(),
                start,
                histograms: BTreeMap::new(),
                longest_pause: Duration::ZERO,
            }),
        }
    }

    pub fn begin_request(&mut self, class: RequestClass, group_index: usize, scheduled: Instant) -> Measurement {
        let phase_index = self.phases.len() - 1;
        self.phases[phase_index].histograms.entry((class, group_index)).or_default().infinite_count += 1;
        Measurement { phase_index, class, group_index, scheduled }
    }

    /// Begins a request of `class` that has the phase, the group and the start of `other`.
    pub fn begin_related_request(&mut self, class: RequestClass, other: &Measurement) -> Measurement {
        self.phases[other.phase_index].histograms.entry((class, other.group_index)).or_default().infinite_count += 1;
        Measurement { class, ..*other }
    }

    pub fn finish_request(&mut self, Measurement { phase_index, class, group_index, scheduled }: Measurement) {
        let histogram = self.phases[phase_index].histograms.entry((class, group_index)).or_default();
        histogram.infinite_count -= 1;
        histogram.record_duration(scheduled.elapsed());
        if class.is_write()
            && let Some(previous_save_time) = self.last_save_time.replace(Instant::now())
            && let Some(phase) = self.phases.last_mut()
        {
            phase.longest_pause = phase.longest_pause.max(previous_save_time.elapsed());
        }
    }

    pub fn build_reports(&self, group_names: &[&str]) -> Vec<PhaseReport> {
        self.phases.iter().map(|phase| phase.build_report(group_names)).collect()
    }
}

impl Phase {
    fn build_report(&self, group_names: &[&str]) -> PhaseReport {
        let get_total = |is_included: fn(RequestClass) -> bool| {
            let total = self.aggregate_percentiles(|class, _| is_included(class).then_some(()));
            total.into_values().next().unwrap_or_default()
        };
        let get_groups = |is_included: fn(RequestClass) -> bool| {
            self.aggregate_percentiles(|class, index| is_included(class).then(|| group_names[index].to_owned()))
        };
        let sizes = self.aggregate_percentiles(|class, _| match class {
            RequestClass::Write { max_value_bytes } => Some(max_value_bytes),
            _ => None,
        });
        PhaseReport {
            name: self.name.clone(),
            start_s: self.start.as_secs_f64(),
            time_to_saved_ms: get_total(RequestClass::is_write),
            read_ms: get_total(|class| class == RequestClass::Read),
            app: AppLatencies {
                search_ms: get_total(|class| class == RequestClass::Search),
                photo_saved_ms: get_total(|class| class == RequestClass::Photo),
                download_ms: get_total(|class| class == RequestClass::Download),
                subscription_lag_ms: get_total(|class| class == RequestClass::SubscriptionChange),
                stream_lag_ms: get_total(|class| class == RequestClass::StreamChange),
                time_to_copied_ms: get_total(|class| class == RequestClass::Copy),
            },
            longest_pause_ms: self.longest_pause.as_millis(),
            time_to_saved_ms_by_size: sizes
                .into_iter()
                .map(|(max_value_bytes, percentiles)| SizeReport { max_value_bytes, percentiles })
                .collect(),
            time_to_saved_ms_by_group: get_groups(RequestClass::is_write),
            read_ms_by_group: get_groups(|class| class == RequestClass::Read),
        }
    }

    /// Merges the histograms for which `get_key` returns the same key, given their class and group index.
    fn aggregate_percentiles<K: Ord>(
        &self,
        get_key: impl Fn(RequestClass, usize) -> Option<K>,
    ) -> BTreeMap<K, Percentiles> {
        let mut merged: BTreeMap<K, Histogram> = BTreeMap::new();
        for (&(class, group_index), histogram) in &self.histograms {
            if let Some(key) = get_key(class, group_index) {
                merged.entry(key).or_default().add_histogram(histogram);
            }
        }
        merged.into_iter().map(|(key, histogram)| (key, histogram.compute_percentiles())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_counts_in_the_phase_in_which_it_was_scheduled() {
        let mut latencies = Latencies::default();
        let measurement = latencies.begin_request(RequestClass::from_value_size(1800), 0, Instant::now());
        latencies.begin_phase(Duration::from_secs(60), "kill");
        latencies.begin_phase(Duration::from_secs(60), "destroy");
        latencies.begin_request(RequestClass::Read, 1, Instant::now());
        latencies.finish_request(measurement);

        let [before, after] = &latencies.build_reports(&["ward", "edge"])[..] else { panic!("expected two phases") };
        assert_eq!((before.time_to_saved_ms.count, before.time_to_saved_ms.unfinished), (1, 0));
        assert_eq!((before.time_to_saved_ms_by_group["ward"].count, after.read_ms_by_group["edge"].unfinished), (1, 1));
        assert_eq!(
            (after.name.as_str(), after.time_to_saved_ms.count, after.read_ms.unfinished),
            ("kill; destroy", 0, 1)
        );
    }
}

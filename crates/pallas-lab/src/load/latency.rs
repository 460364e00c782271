//! Latencies by phase and write size. A request belongs to the phase in which it was scheduled.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Serialize;

use crate::statistics::{Histogram, Percentiles};

const WRITE_SIZE_LIMITS: [usize; 4] = [500, 4_000, 100_000, 16 << 20];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestClass {
    Read,
    Write { max_value_bytes: usize },
}

impl RequestClass {
    pub fn from_value_size(bytes: usize) -> Self {
        let limit = WRITE_SIZE_LIMITS.into_iter().find(|limit| bytes <= *limit);
        Self::Write { max_value_bytes: limit.unwrap_or(usize::MAX) }
    }
}

/// A request that counts as infinitely slow until it is passed to [`Latencies::finish_request`].
#[derive(Debug)]
pub struct Measurement {
    phase_index: usize,
    class: RequestClass,
    scheduled: Instant,
}

struct Phase {
    name: String,
    start: Duration,
    histograms: BTreeMap<RequestClass, Histogram>,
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
    /// The longest time in which no write was saved, of those that ended in this phase.
    pub longest_pause_ms: u128,
    pub time_to_saved_ms_by_size: Vec<SizeReport>,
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

    pub fn begin_request(&mut self, class: RequestClass, scheduled: Instant) -> Measurement {
        let phase_index = self.phases.len() - 1;
        self.phases[phase_index].histograms.entry(class).or_default().infinite_count += 1;
        Measurement { phase_index, class, scheduled }
    }

    pub fn finish_request(&mut self, Measurement { phase_index, class, scheduled }: Measurement) {
        let histogram = self.phases[phase_index].histograms.entry(class).or_default();
        histogram.infinite_count -= 1;
        histogram.record_duration(scheduled.elapsed());
        if class != RequestClass::Read
            && let Some(previous_save_time) = self.last_save_time.replace(Instant::now())
            && let Some(phase) = self.phases.last_mut()
        {
            phase.longest_pause = phase.longest_pause.max(previous_save_time.elapsed());
        }
    }

    pub fn build_reports(&self) -> Vec<PhaseReport> {
        self.phases.iter().map(Phase::build_report).collect()
    }
}

impl Phase {
    fn build_report(&self) -> PhaseReport {
        let (mut reads, mut writes, mut sizes) = (Histogram::default(), Histogram::default(), Vec::new());
        for (class, histogram) in &self.histograms {
            match *class {
                RequestClass::Read => reads.add_histogram(histogram),
                RequestClass::Write { max_value_bytes } => {
                    writes.add_histogram(histogram);
                    sizes.push(SizeReport { max_value_bytes, percentiles: histogram.compute_percentiles() });
                }
            }
        }
        PhaseReport {
            name: self.name.clone(),
            start_s: self.start.as_secs_f64(),
            time_to_saved_ms: writes.compute_percentiles(),
            read_ms: reads.compute_percentiles(),
            longest_pause_ms: self.longest_pause.as_millis(),
            time_to_saved_ms_by_size: sizes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_counts_in_the_phase_in_which_it_was_scheduled() {
        let mut latencies = Latencies::default();
        let measurement = latencies.begin_request(RequestClass::from_value_size(1800), Instant::now());
        latencies.begin_phase(Duration::from_secs(60), "kill");
        latencies.begin_phase(Duration::from_secs(60), "destroy");
        latencies.begin_request(RequestClass::Read, Instant::now());
        latencies.finish_request(measurement);

        let [before, after] = &latencies.build_reports()[..] else { panic!("expected two phases") };
        assert_eq!((before.time_to_saved_ms.count, before.time_to_saved_ms.unfinished), (1, 0));
        assert_eq!(
            (after.name.as_str(), after.time_to_saved_ms.count, after.read_ms.unfinished),
            ("kill; destroy", 0, 1)
        );
    }
}

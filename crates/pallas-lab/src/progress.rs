//! Tells the user what a run is doing.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use parking_lot::Mutex;

use crate::checker::ServerStatus;
use crate::scenario::Event;
use crate::site::{LinkSample, Observer, Site};
use crate::statistics::LoadCounters;

const PROGRESS_PERIOD: Duration = Duration::from_secs(10);

/// Prints lines to stderr, each with the site and the scenario's time.
pub struct LogObserver {
    start: Instant,
    last_preload_line: Mutex<Instant>,
}

impl Default for LogObserver {
    fn default() -> Self {
        Self { start: Instant::now(), last_preload_line: Mutex::new(Instant::now()) }
    }
}

impl Observer for LogObserver {
    fn on_message(&self, site: &Site, message: &str) {
        let (phase, origin) = site.load_start.get().map_or(("setup", &self.start), |origin| ("live", origin));
        eprintln!("[{} {phase} {:6.1} s] {message}", site.spec.name, origin.elapsed().as_secs_f64());
    }

    fn on_preload_progress(&self, site: &Site, imported_bytes: u64, history_bytes: u64) {
        let mut last_line = self.last_preload_line.lock();
        if last_line.elapsed() >= PROGRESS_PERIOD {
            *last_line = Instant::now();
            self.on_message(
                site,
                &format!("imported {} of {}", format_bytes(imported_bytes), format_bytes(history_bytes)),
            );
        }
    }

    fn on_event(&self, site: &Site, event: &Event) {
        self.on_message(site, &format!("event: {}", event.description));
    }

    fn on_server_state(&self, site: &Site, server: &str, status: ServerStatus) {
        let state = format!("{:?}", status.state).to_lowercase();
        self.on_message(site, &format!("{server}: {state}, epoch {}", status.epoch));
    }

    fn on_second(&self, site: &Site, counters: LoadCounters, sample: &LinkSample) {
        if !sample.time_s.is_multiple_of(PROGRESS_PERIOD.as_secs()) {
            return;
        }
        let megabits = sample.counters.sum_bytes() as f64 * 8e-6;
        let mut line = format!(
            "{} of {} writes saved, link {megabits:.1} Mbit/s",
            counters.saved_writes, counters.scheduled_writes
        );
        if let Some(restore) = site.find_restore_progress() {
            line += &format!(
                ", restored {} of {}",
                format_bytes(restore.verified_bytes),
                format_bytes(restore.total_bytes)
            );
        }
        self.on_message(site, &line);
    }
}

pub fn format_bytes(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

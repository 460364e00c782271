//! The callbacks that report a site's progress.

use serde::Serialize;

use super::Site;
use crate::checker::ServerStatus;
use crate::link::LinkCounters;
use crate::scenario::Event;
use crate::statistics::LoadCounters;

/// The traffic of the second that ends at `time_s`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LinkSample {
    pub time_s: u64,
    pub saved_writes: u64,
    pub answered_reads: u64,
    #[serde(flatten)]
    pub counters: LinkCounters,
}

pub trait Observer: Send + Sync {
    fn on_message(&self, site: &Site, message: &str);
    fn on_preload_progress(&self, site: &Site, imported_bytes: u64, history_bytes: u64);
    fn on_event(&self, site: &Site, event: &Event);
    fn on_server_state(&self, site: &Site, server: &str, status: ServerStatus);
    /// Called after each second of the live phase.
    fn on_second(&self, site: &Site, counters: LoadCounters, sample: &LinkSample);
}

//! The register values of the server's disk and seed directory, as bases of an election (rule C3).

use std::sync::Arc;

use pallas_wire::ids::Epoch;
use pallas_wire::register::RegisterValue;
use pallas_wire::register::branch::LostStripes;

use super::Server;
use crate::local_copy::LocalValue;

impl Server {
    /// Adds a stored value. It counts like a value that a device has reported: only promises or an order adopt it.
    pub fn add_local_value(&mut self, local: LocalValue) {
        let is_foreign = self.discovery.genesis().is_some_and(|genesis| genesis != local.value.membership.genesis);
        if self.bootstrap.is_some() || is_foreign {
            return;
        }
        if local.summary.is_complete {
            self.discovery.local_values.insert(local.value.version(), local.value.clone());
        }
        self.discovery.record_value(local.value);
    }

    /// Returns the server's epoch if the record store has every write saved in it and before it, even without a quorum.
    pub fn get_restored_epoch(&self) -> Option<Epoch> {
        self.leadership.as_ref().filter(|leadership| leadership.is_restored()).map(|leadership| leadership.epoch())
    }

    /// Returns the newest complete local value that is older than `value` and has another manifest.
    pub(super) fn find_older_local_value(&self, value: &RegisterValue) -> Option<&Arc<RegisterValue>> {
        let mut older = self.discovery.local_values.range(..value.version()).map(|(_, local)| local);
        older.rfind(|local| local.archive.manifest != value.archive.manifest)
    }

    /// Returns a local value if a rollback to it loses fewer sealed writes than giving up `lost` may.
    pub(super) fn find_rollback_value(&self, value: &RegisterValue, lost: &LostStripes) -> Option<&Arc<RegisterValue>> {
        let lost_count: u64 = lost.segment_ranges.iter().map(|range| range.end().0 + 1 - range.start().0).sum();
        self.find_older_local_value(value)
            .filter(|local| value.archive.sealed.write.0.saturating_sub(local.archive.sealed.write.0) < lost_count)
    }
}

//! The state machine's part in an erasure. The driver chooses what to erase, because only it can read the history.

use std::collections::BTreeMap;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_wire::erasure::ErasureOrder;
use pallas_wire::ids::Epoch;
use pallas_wire::time::Instant;
use pallas_wire::write::AdmittedWrite;

use super::Server;
use crate::erasure::AgeContext;

impl Server {
    /// Returns whether the fleet key or an unrevoked administrator of this site has signed `order`.
    pub fn is_erasure_authorized(&self, order: &ErasureOrder) -> bool {
        let is_revoked = |key| self.get_newest_value().is_none_or(|value| value.membership.revocations.contains(key));
        order.verify(&self.context.config.site).is_ok()
            && !order.administrator.as_ref().is_some_and(|signer| is_revoked(signer.subject.key))
    }

    /// Returns whether the site has had a forced recovery, so that a salvage may add any record.
    pub fn has_other_branches(&self) -> bool {
        self.get_newest_value().is_some_and(|value| !value.branches.is_empty() || !value.loss_reports.is_empty())
    }

    /// `now_ms` is the wall clock.
    pub fn get_age_context(&self, now_ms: i64) -> AgeContext {
        let value = self.get_newest_value();
        let branches = || value.iter().flat_map(|value| &value.branches);
        let restore_points = value.iter().flat_map(|value| &value.loss_reports).map(|report| report.restore_point);
        let fork_positions = branches().map(|branch| branch.fork_position);
        AgeContext {
            now_ms,
            is_log_incomplete: self.context.archive.is_holding_admission()
                || branches().any(|branch| !branch.missing_ranges.is_empty()),
            recovery_position: restore_points.chain(fork_positions).max().unwrap_or_default(),
        }
    }

    /// Returns whether an erasure that nobody waits for may start now, instead of when the absent shift is back.
    pub fn may_start_sweep(&self) -> bool {
        self.context.archive.are_root_holders_present(&self.context.presence)
    }

    /// Commits and stores a new value, although nothing has changed.
    pub fn request_commit(&mut self, now: Instant) {
        self.context.archive.request_publication(now, &mut self.context.presence, &mut self.context.link);
    }

    /// Returns, by the name of each connected device, whether its next write is made with knowledge of the marker at
    /// `position` (rule E4). The others are asked.
    pub fn poll_erasure_confirmations(&mut self, position: WritePosition) -> BTreeMap<Arc<str>, bool> {
        let leadership = self.leadership.as_mut();
        leadership.map(|leadership| leadership.poll_erasure_confirmations(position)).unwrap_or_default()
    }

    /// Offers `writes` for the log (rule E1). They are dropped unless the server serves in `epoch`.
    pub fn log_erasure(&mut self, epoch: Epoch, writes: Vec<AdmittedWrite>) {
        if let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.epoch() == epoch) {
            leadership.push_erasure_writes(writes);
        }
    }
}

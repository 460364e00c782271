//! The branch to which the writes of a recorded state belong (rule F5).

use pallas_codec::entry::WritePosition;

use super::branch::Branch;
use super::{LossReport, RegisterValue};
use crate::ids::BranchId;

/// Another branch, and the position up to which its log equals this one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fork {
    pub branch: BranchId,
    pub position: WritePosition,
}

impl RegisterValue {
    /// Returns the branch as whose writes those of `state` are salvaged.
    ///
    /// The stripes that an order gave up precede all of this log up to its restore point. They belong to the first branch
    /// that shares that much, so that they also precede what that branch wrote later.
    pub fn find_fork(&self, state: &Branch) -> Fork {
        let own = Fork { branch: state.version.epoch.branch(), position: state.fork_position };
        // An inherited state has a lower fork position.
        let is_own_base = |base: &Branch| base.is_base() && base.fork_position >= base.archive.sealed.write;
        let mut reports = self.loss_reports.iter().filter(|report| report.epoch > state.version.epoch);
        let loss = reports.find(|report| !report.incomplete_ranges.is_empty() && report.restore_point >= own.position);
        let Some(LossReport { restore_point, .. }) = loss.filter(|_| is_own_base(state)) else { return own };
        let branches = self.branches.iter().filter(|base| is_own_base(base)).map(|base| base.version.epoch.branch());
        let mut forks = branches.map(|branch| Fork { branch, position: self.find_shared_position(branch) });
        forks.find(|fork| fork.position == *restore_point).unwrap_or(own)
    }
}

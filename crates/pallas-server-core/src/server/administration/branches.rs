//! An administrator's commands for the other branches of the log (rules F8 and F9).

use std::collections::BTreeSet;

use pallas_wire::ids::{BranchId, is_same_branch};
use pallas_wire::time::Instant;

use crate::archive::Salvager;
use crate::salvage::{AdoptionOptions, AdoptionReport};
use crate::service::list_forks;
use crate::{Server, ServerState};

impl Server {
    /// Lists the branches that this log's forced recoveries have left, and the forks that it knows of.
    pub fn list_other_branches(&self) -> BTreeSet<BranchId> {
        let Some(value) = self.get_newest_value() else { return BTreeSet::new() };
        let first_branch = (!value.loss_reports.is_empty()).then_some(0);
        let branches = value.iter_known_branches().chain(first_branch);
        branches.filter(|&branch| !is_same_branch(branch, value.version().epoch.branch())).collect()
    }

    /// Starts an adoption of all other branches, which follows the salvage that is in progress. Returns false unless the
    /// server is serving, and no other adoption is unfinished.
    pub fn start_adoption(&mut self, now: Instant, options: AdoptionOptions) -> bool {
        let forks = self.get_newest_value().map(list_forks).unwrap_or_default();
        self.update_salvager(now, |salvager| salvager.start_adoption(forks, options)) == Some(true)
    }

    /// Returns the result of the adoption, once its writes are saved. The end of the epoch abandons it.
    pub fn take_adoption_report(&mut self, now: Instant) -> Option<AdoptionReport> {
        self.update_salvager(now, Salvager::take_adoption_report)?
    }

    fn update_salvager<T>(&mut self, now: Instant, update: impl FnOnce(&mut Salvager) -> T) -> Option<T> {
        (self.get_state() == ServerState::Serving).then_some(())?;
        let context = &mut self.context;
        Some(context.archive.update_salvager(now, &mut context.presence, &mut context.link, update))
    }
}

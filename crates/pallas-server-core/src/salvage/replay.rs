//! Runs the steps of a salvage, one plan of writes at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pallas_codec::entry::RecordKey;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::register::fork::Fork;
use pallas_wire::write::AdmittedWrite;

use super::adoption::{Adoption, AdoptionOptions, AdoptionReport};
use super::decision::KeyEffects;
use super::erasures::LoggedErasures;
use super::origins::Origins;
use super::queries::{QueryResult, QueryRunner, find_receipt};
use super::source::SalvagedWrite;
use crate::annotation::get_closing_write_id;

/// A plan ends with the write that reaches this size.
pub(super) const MAX_PLAN_BYTES: usize = 1 << 20;

/// The replay of one source. It moves to the driver's thread and back for each plan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Replay {
    pub(crate) fork: Fork,
    format_level: FormatLevel,
    /// Whether the site may lack the space for a write that is larger than a typical record.
    pub(crate) is_space_short: bool,
    /// Whether the log has the write that closes the branch (rule F9).
    pub(super) is_closed: bool,
    pub(super) origins: Origins,
    pub(super) erasures: LoggedErasures,
    /// The pushed writes whose origins are not recorded yet.
    pub(super) incoming: Vec<SalvagedWrite>,
    /// The same for the unsealed writes that a forced recovery has kept although it gave up earlier stripes.
    pub(super) restored_writes: Vec<AdmittedWrite>,
    /// By this much the source overstates the positions of unsealed writes.
    pub(super) excess_position_count: u64,
    /// The writes that the log lacks, in the order of the branch.
    pub(super) queue: VecDeque<SalvagedWrite>,
    pub(super) key_effects: BTreeMap<RecordKey, KeyEffects>,
    /// The records that may have values which a marker covers.
    pub(super) unpurged_keys: BTreeSet<RecordKey>,
    pub(super) adoption: Option<Adoption>,
    pub(super) adoption_report: Option<AdoptionReport>,
    /// Whether the source has writes up to the fork position.
    has_shared_writes: bool,
    is_finishing: bool,
}

impl Replay {
    pub fn new(fork: Fork, format_level: FormatLevel) -> Self {
        Self { fork, format_level, origins: Origins::new(fork), ..Self::default() }
    }

    /// Adds `writes`, which are in the order of the branch.
    pub fn push_writes(&mut self, writes: Vec<SalvagedWrite>) {
        let is_shared = |salvaged: &SalvagedWrite| {
            salvaged.positions.as_ref().is_some_and(|positions| *positions.start() <= self.fork.position)
        };
        self.has_shared_writes |= writes.iter().any(is_shared);
        self.incoming.extend(writes);
    }

    /// Schedules the steps that follow the pushed writes. More writes may be pushed afterwards.
    ///
    /// This log has continued after the writes of a lost stripe, so these never return in order. A source of them that
    /// `is_complete` therefore ends with an adoption.
    pub fn finish_source(&mut self, is_complete: bool) {
        self.is_finishing = true;
        if is_complete && self.has_shared_writes {
            self.start_adoption(AdoptionOptions::default());
        }
    }

    /// Schedules an adoption (rule F8), which follows the pushed writes.
    pub fn start_adoption(&mut self, options: AdoptionOptions) {
        self.adoption = Some(Adoption::new(options));
        self.is_finishing |= !options.is_dry_run;
    }

    pub fn take_adoption_report(&mut self) -> Option<AdoptionReport> {
        self.adoption_report.take()
    }

    pub fn has_work(&self) -> bool {
        self.is_finishing
            || self.adoption.is_some()
            || !self.restored_writes.is_empty()
            || !self.incoming.is_empty()
            || !self.queue.is_empty()
            || !self.unpurged_keys.is_empty()
            || self.origins.has_unlogged_changes()
    }

    /// Returns the next writes to admit, which may be none. All of them must be applied before the next call. After a
    /// failure, the next call repeats the step.
    pub fn plan_writes(&mut self, run_query: QueryRunner<'_>) -> QueryResult<Vec<AdmittedWrite>> {
        let mut planned = self.run_next_step(run_query)?;
        planned.iter_mut().for_each(|admitted| admitted.restrict_to_level(self.format_level));
        Ok(planned)
    }

    fn run_next_step(&mut self, run_query: QueryRunner<'_>) -> QueryResult<Vec<AdmittedWrite>> {
        self.is_closed = find_receipt(run_query, get_closing_write_id(self.fork.branch))?.is_some();
        // An erased entry has no effect, and an origin turns a rival into a write of the branch.
        let initial_counts = (self.erasures.count_markers(), self.origins.get_update_count());
        let result = self.erasures.read_new_entries(run_query).and_then(|()| self.origins.read_new_lists(run_query));
        if (self.erasures.count_markers(), self.origins.get_update_count()) != initial_counts {
            self.key_effects.clear();
        }
        result?;
        self.record_restored_writes(run_query)?;
        if self.queue.is_empty() && !self.origins.has_unlogged_changes() {
            self.record_incoming_writes(run_query)?;
        }
        if self.origins.has_unlogged_changes() {
            return Ok(self.origins.take_writes(self.is_space_short));
        }
        while let Some(key) = self.unpurged_keys.first().cloned() {
            if let Some(planned) = self.plan_purge(run_query, &key, None)? {
                return Ok(planned);
            }
            self.unpurged_keys.remove(&key);
        }
        if !self.queue.is_empty() {
            return self.plan_queued_writes(run_query);
        }
        if self.adoption.is_some() {
            return self.plan_adoption(run_query);
        }
        if !self.is_finishing {
            return Ok(Vec::new());
        }
        let planned = self.plan_omitted_uploads(run_query)?;
        // This frees the memory. The log has the rest, should more writes follow.
        let Self { excess_position_count, adoption_report, fork, format_level, .. } = std::mem::take(self);
        *self = Self { excess_position_count, adoption_report, ..Self::new(fork, format_level) };
        Ok(planned)
    }
}

//! Decides how the writes of another branch enter the log (rules F5 and F8).
//!
//! Before a write enters, the log gets its [origins](origins): its rank and outcome in the branch. Every decision then
//! follows from the log alone, so the sources may return in any order, and a replay can start again at any time.
//!
//! | Step | Module | Result |
//! |---|---|---|
//! | 1 | [`intake`] | The origins of the writes of a source, and the queue of those that the log lacks |
//! | 2 | [`branch_log`] | The outcomes that the unsealed writes had in the branch |
//! | 3 | [`guards`] | The queued writes, each with preconditions that keep it from replacing a newer value |
//! | 4 | [`corrections`] | Writes that give each record the state and the open conflicts that the branch showed |

mod annotations;
mod attachments;
mod branch_log;
mod corrections;
mod effects;
mod erasures;
mod groups;
mod guards;
mod history;
mod imports;
mod informed_writes;
mod intake;
mod markers;
mod merge;
mod origins;
mod partial_erasure;
mod queries;
mod restored_tail;
mod retries;
#[cfg(test)]
mod test_replay;
#[cfg(test)]
mod tests;
mod write_ids;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pallas_codec::entry::{RecordKey, WriteId, WritePosition};
use pallas_model::erasure::WriteFilter;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::erasure::InformedWrites;
use pallas_wire::ids::BranchId;
use pallas_wire::register::fork::Fork;
use pallas_wire::write::AdmittedWrite;
pub(crate) use pallas_wire::write::UNMATCHED_VERSION;

use self::annotations::{Annotations, OriginStart};
pub use self::annotations::{UnconditionalEdit, create_annotation_write};
use self::guards::RecordState;
use self::origins::{Origins, Rank};
pub use self::queries::{QueryFailure, QueryRunner, SalvagedWrite, read_writes};
use self::retries::Precondition;
pub use self::write_ids::{derive_write_id, generate_write_id, is_generated_by_salvage};

/// A plan ends with the write that reaches this size.
const MAX_PLAN_BYTES: usize = 1 << 20;

/// The replay of one source. It moves to the driver's thread and back for each plan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Replay {
    pub(super) fork: Fork,
    format_level: FormatLevel,
    /// Whether the site may lack the space for a write that is larger than a typical record.
    pub(super) is_space_short: bool,
    /// Whether the register says that sealed writes of the branch have been salvaged.
    pub(super) has_finished_source: bool,
    origins: Origins,
    /// The pushed writes whose origins are not recorded yet.
    incoming: Vec<SalvagedWrite>,
    /// The pushed writes of the [restored tail](restored_tail) whose origins are not recorded yet.
    restored_writes: Vec<AdmittedWrite>,
    /// The writes that the log lacks, in the order of the branch.
    queue: VecDeque<SalvagedWrite>,
    /// The pushed unsealed writes, until they are evaluated.
    unsealed_writes: BTreeMap<WriteId, AdmittedWrite>,
    /// From this rank on, the outcomes of unsealed writes may be outdated.
    unevaluated_rank: Option<Rank>,
    /// By this much the source overstates the positions of unsealed writes.
    excess_position_count: u64,
    records: BTreeMap<RecordKey, RecordState>,
    /// The keys that may need a correction, each with the number of plans that have had one.
    unchecked_keys: BTreeMap<RecordKey, usize>,
    is_finishing: bool,
    /// The writes with the outcome `conflict` that need no review. The caller takes them.
    pub(super) resolved_writes: BTreeSet<WriteId>,
    /// Has this log's markers up to `marker_cursor`.
    erasures: WriteFilter,
    marker_cursor: WritePosition,
    /// Those of all markers.
    listed_uploads: BTreeSet<WritePosition>,
    informed_writes: Annotations<Vec<InformedWrites>>,
    origin_start: Annotations<Vec<OriginStart>>,
    batch_effects: Annotations<BTreeMap<(BranchId, WriteId), bool>>,
    unconditional_edits: Annotations<BTreeSet<UnconditionalEdit>>,
    preconditions: Annotations<BTreeMap<WriteId, Precondition>>,
}

impl Replay {
    pub fn new(fork: Fork, format_level: FormatLevel) -> Self {
        Self { fork, format_level, origins: Origins::new(fork), ..Self::default() }
    }

    /// Returns the write that ends the part of the log which an earlier release may have salvaged.
    pub fn create_start_write() -> Option<AdmittedWrite> {
        create_annotation_write(&[OriginStart])
    }

    /// Adds `writes`, which are in the order of the branch.
    pub fn push_writes(&mut self, writes: Vec<SalvagedWrite>) {
        self.incoming.extend(writes);
    }

    /// Schedules the corrections, which follow the pushed writes. More writes may be pushed afterwards.
    pub fn finish_source(&mut self) {
        self.is_finishing = true;
    }

    pub fn has_work(&self) -> bool {
        self.is_finishing
            || !self.restored_writes.is_empty()
            || !self.incoming.is_empty()
            || !self.queue.is_empty()
            || self.origins.has_unlogged_changes()
    }

    /// Returns the next writes to admit, which may be none. All of them must be applied before the next call. After a
    /// failure, the next call repeats the step.
    pub fn plan_writes(&mut self, run_query: QueryRunner<'_>) -> Result<Vec<AdmittedWrite>, QueryFailure> {
        self.read_new_markers(run_query)?;
        self.informed_writes.read_new_lists(run_query)?;
        self.batch_effects.read_new_lists(run_query)?;
        if !self.restored_writes.is_empty() {
            self.record_restored_writes(run_query)?;
        }
        if self.queue.is_empty() && !self.incoming.is_empty() {
            self.record_incoming_writes(run_query)?;
        }
        if !self.unsealed_writes.is_empty() || self.is_finishing && self.queue.is_empty() {
            self.evaluate_unsealed_writes(run_query)?;
        }
        if self.origins.has_unlogged_changes() {
            return Ok(self.origins.take_writes(self.is_space_short));
        }
        if !self.queue.is_empty() {
            return self.plan_queued_writes(run_query);
        }
        if !self.is_finishing {
            return Ok(Vec::new());
        }
        if !self.unchecked_keys.is_empty() {
            self.unconditional_edits.read_new_lists(run_query)?;
            self.preconditions.read_new_lists(run_query)?;
            return self.plan_corrections(run_query);
        }
        let planned = self.plan_omitted_uploads(run_query)?;
        // This frees the memory. The log has the rest, should more writes follow.
        let Self { excess_position_count, resolved_writes, fork, format_level, .. } = std::mem::take(self);
        *self = Self { excess_position_count, resolved_writes, ..Self::new(fork, format_level) };
        Ok(planned)
    }
}

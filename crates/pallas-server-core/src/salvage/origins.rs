//! The durable provenance of a salvage: where each change stood in its branch, and what became of it there.
//!
//! The log holds the origins as records of [`ORIGIN_COLLECTION`]. They have no keys and no values, so no erasure needs them.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_wire::collection::ORIGIN_COLLECTION;
use pallas_wire::envelope::WriteContext;
use pallas_wire::erasure::hash_key;
use pallas_wire::ids::BranchId;
use pallas_wire::register::fork::Fork;
use pallas_wire::write::{AdmittedWrite, Authorization, Change};
use serde::{Deserialize, Serialize};

use super::history::parse_resolution_key;
use super::queries::{QueryResult, QueryRunner, read_changes};
use crate::annotation::{create_generated_write, generate_write_id};

/// A list of this many origins is no large write, so it does not wait for the space of bulk data.
const MAX_ORIGINS_PER_WRITE: usize = 100;
/// A list of this many needs no more space than a typical record.
const MAX_ORIGINS_PER_SMALL_WRITE: usize = 2;

/// Orders the changes of a branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Rank {
    /// The position in the branch, or an upper bound of it if `batch_offset` is set.
    pub position: WritePosition,
    /// After a missing batch: the position of the change's batch, and the index of the change in that batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch_offset: Option<(u64, u64)>,
}

impl Rank {
    /// Follows every change of a branch.
    pub const MAX: Self = Self::from_position(WritePosition(u64::MAX));

    pub const fn from_position(position: WritePosition) -> Self {
        Self { position, batch_offset: None }
    }

    pub fn get_exact_position(self) -> Option<WritePosition> {
        self.batch_offset.is_none().then_some(self.position)
    }
}

/// Names one change of the branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ChangeId {
    pub key_digest: u64,
    pub write_id: WriteId,
    /// The number of earlier changes of the write to the same key.
    pub occurrence: u32,
}

impl ChangeId {
    fn create_first(key_digest: u64) -> Self {
        Self { key_digest, write_id: WriteId { producer: Default::default(), sequence: 0 }, occurrence: 0 }
    }
}

/// Returns the id of each change of the write `write_id` to `keys`.
pub(super) fn list_change_ids<'a>(write_id: WriteId, keys: impl IntoIterator<Item = &'a RecordKey>) -> Vec<ChangeId> {
    let mut counts = BTreeMap::<u64, u32>::new();
    let create_id = |key| {
        let key_digest = hash_key(key);
        let occurrence = *counts.entry(key_digest).and_modify(|count| *count += 1).or_default();
        ChangeId { key_digest, write_id, occurrence }
    };
    keys.into_iter().map(create_id).collect()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    pub rank: Rank,
    pub operation: Operation,
    pub outcome: Outcome,
    /// Whether the write creates a marker.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_erasure: bool,
    /// Whether a forced recovery has kept the write, and evaluated it without the stripes that it gave up.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restored: bool,
    /// For a resolution, the position of its conflict in the branch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resolved_position: Option<WritePosition>,
    /// Set unless a sealed source has stated `outcome`. An adoption then evaluates the write again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conditions: Option<Box<Conditions>>,
}

/// What the outcome of an unsealed change depends on, and its entry lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Conditions {
    pub if_version: Option<WritePosition>,
    pub read_version: Option<WritePosition>,
    pub authorization: Authorization,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub context: Option<WriteContext>,
}

impl Conditions {
    pub fn new(admitted: &AdmittedWrite, &Change { if_version, read_version, .. }: &Change) -> Self {
        Self {
            if_version,
            read_version,
            authorization: admitted.authorization.clone(),
            context: admitted.context.clone(),
        }
    }
}

impl Origin {
    pub fn new(rank: Rank, operation: Operation, outcome: Outcome) -> Self {
        Self {
            rank,
            operation,
            outcome,
            is_erasure: false,
            is_restored: false,
            resolved_position: None,
            conditions: None,
        }
    }

    /// `entry` has its position in the branch.
    pub fn from_entry(entry: &LogEntry) -> Self {
        let origin = Self::new(Rank::from_position(entry.position), entry.operation, entry.outcome);
        Self { resolved_position: parse_resolution_key(&entry.key), ..origin }
    }

    pub fn is_conditional(&self) -> bool {
        self.conditions.as_ref().is_some_and(|conditions| conditions.if_version.is_some())
    }

    /// Of two sources of a batch, the one that misses an import counts too few positions. Of two sealed ones, the one
    /// that lacks an entry of a write gives its id to a later one. An erased entry reads as a `delete`.
    fn get_precision(&self) -> impl Ord + use<> {
        let (position, is_masked) = (self.rank.position, self.operation == Operation::Delete);
        let unsealed_position = self.rank.get_exact_position().filter(|_| self.conditions.is_some());
        (self.conditions.is_none(), unsealed_position, std::cmp::Reverse(position), !is_masked)
    }
}

/// The value of a record of [`ORIGIN_COLLECTION`], whose id starts with the branch and a slash.
#[derive(Default, Serialize, Deserialize)]
struct OriginList {
    origins: Vec<(ChangeId, Origin)>,
    /// Release 0.4 requires this field, and lists the derived write ids in it.
    aliases: Vec<(WriteId, WriteId)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Origins {
    branch: BranchId,
    origins: BTreeMap<ChangeId, Origin>,
    ranks: BTreeSet<(Rank, ChangeId)>,
    write_ids: BTreeSet<WriteId>,
    /// Every position of the branch up to this one is shared or has an origin.
    complete_position: WritePosition,
    update_count: u64,
    unlogged_changes: BTreeSet<ChangeId>,
    /// The position of the last list that has been read.
    cursor: WritePosition,
}

impl Origins {
    pub fn new(Fork { branch, position }: Fork) -> Self {
        Self { branch, complete_position: position, ..Self::default() }
    }

    /// Reads the lists that the log has gained, which an earlier server or another source may have logged.
    pub fn read_new_lists(&mut self, run_query: QueryRunner<'_>) -> QueryResult<()> {
        for entry in read_changes(run_query, ORIGIN_COLLECTION, &format!("{}/", self.branch), self.cursor)? {
            // Without a list, its writes count as rivals.
            let list: OriginList = serde_json::from_slice(&entry.value).unwrap_or_default();
            for (id, origin) in list.origins {
                let is_current = |known: &Origin| *known == origin || known.get_precision() > origin.get_precision();
                if !self.origins.get(&id).is_some_and(is_current) {
                    self.store_origin(id, origin);
                }
            }
            self.cursor = entry.position;
        }
        Ok(())
    }

    /// Returns whether `origin` adds to what is known of the change `id`.
    pub fn is_improved_by(&self, id: ChangeId, origin: &Origin) -> bool {
        self.origins.get(&id).is_none_or(|known| known.get_precision() < origin.get_precision())
    }

    /// Does nothing unless [`Self::is_improved_by`] holds.
    pub fn insert_origin(&mut self, id: ChangeId, origin: &Origin) {
        if self.is_improved_by(id, origin) {
            let known = self.origins.get(&id).filter(|_| origin.operation == Operation::Delete);
            self.store_origin(id, Origin { operation: known.unwrap_or(origin).operation, ..origin.clone() });
            self.unlogged_changes.insert(id);
        }
    }

    /// Does nothing to a change whose outcome a sealed source has stated.
    pub fn set_outcome(&mut self, id: ChangeId, outcome: Outcome) {
        if let Some(origin) = self.origins.get_mut(&id)
            && origin.conditions.is_some()
            && origin.outcome != outcome
        {
            origin.outcome = outcome;
            self.unlogged_changes.insert(id);
        }
    }

    fn store_origin(&mut self, id: ChangeId, origin: Origin) {
        let rank = origin.rank;
        if let Some(previous) = self.origins.insert(id, origin) {
            self.ranks.remove(&(previous.rank, id));
        }
        self.ranks.insert((rank, id));
        self.write_ids.insert(id.write_id);
        self.update_count += 1;
        while self.find_change(WritePosition(self.complete_position.0 + 1)).is_some() {
            self.complete_position.0 += 1;
        }
    }

    pub fn get_update_count(&self) -> u64 {
        self.update_count
    }

    pub fn get_complete_position(&self) -> WritePosition {
        self.complete_position
    }

    /// Returns whether `earlier` precedes `later` in the branch, or `None` if an inexact rank leaves that open.
    pub fn compare_ranks(&self, earlier: Rank, later: Rank) -> Option<bool> {
        // A change without an exact rank is not among those up to `complete_position`.
        let compare = |exact: Rank, bound: Rank| {
            (exact.position <= self.complete_position || exact.position > bound.position)
                .then_some(exact.position <= self.complete_position)
        };
        match (earlier.batch_offset, later.batch_offset) {
            (None, None) => Some(earlier < later),
            (Some(earlier), Some(later)) => Some(earlier < later),
            (None, Some(_)) => compare(earlier, later),
            (Some(_), None) => compare(later, earlier).map(|precedes| !precedes),
        }
    }

    pub fn contains_write(&self, write_id: WriteId) -> bool {
        self.write_ids.contains(&write_id)
    }

    pub fn find_origin(&self, id: ChangeId) -> Option<&Origin> {
        self.origins.get(&id)
    }

    /// Returns the change at `position` of the branch.
    pub fn find_change(&self, position: WritePosition) -> Option<(ChangeId, &Origin)> {
        let rank = Rank::from_position(position);
        self.iter_changes(rank).next().filter(|(_, origin)| origin.rank == rank)
    }

    /// Iterates over the changes from `first_rank` on, in the order of the branch.
    pub fn iter_changes(&self, first_rank: Rank) -> impl Iterator<Item = (ChangeId, &Origin)> {
        self.ranks.range((first_rank, ChangeId::create_first(0))..).map(|&(_, id)| (id, &self.origins[&id]))
    }

    /// Iterates over the changes of the branch to the key with `key_digest`, in no particular order.
    pub fn iter_key_changes(&self, key_digest: u64) -> impl Iterator<Item = (ChangeId, &Origin)> {
        let origins = self.origins.range(ChangeId::create_first(key_digest)..).map(|(&id, origin)| (id, origin));
        origins.take_while(move |(id, _)| id.key_digest == key_digest)
    }

    pub fn has_unlogged_changes(&self) -> bool {
        !self.unlogged_changes.is_empty()
    }

    /// Keeps the changes so far out of the log.
    pub fn discard_unlogged_changes(&mut self) {
        self.unlogged_changes.clear();
    }

    /// Returns the writes that log all unlogged changes.
    pub fn take_writes(&mut self, is_space_short: bool) -> Vec<AdmittedWrite> {
        let max_count = if is_space_short { MAX_ORIGINS_PER_SMALL_WRITE } else { MAX_ORIGINS_PER_WRITE };
        let ids = std::mem::take(&mut self.unlogged_changes);
        let mut origins = Vec::from_iter(ids.into_iter().map(|id| (id, self.origins[&id].clone())));
        origins.sort_by_key(|(_, origin)| origin.rank);
        origins.chunks(max_count).map(|origins| self.create_write(origins.into())).collect()
    }

    fn create_write(&self, origins: Vec<(ChangeId, Origin)>) -> AdmittedWrite {
        let list = OriginList { origins, aliases: Vec::new() };
        let value = serde_json::to_vec(&list).expect("a list of origins has no map with composite keys");
        // An outcome may return to an earlier value, so an equal list can be new.
        let id = generate_write_id(self.branch, &[&self.cursor.0.to_be_bytes(), &value[..]].concat());
        let key = RecordKey { collection: ORIGIN_COLLECTION.into(), id: format!("{}/{}", self.branch, id.producer) };
        create_generated_write(id, 0, vec![Change::new(key, Operation::Put, value)])
    }
}

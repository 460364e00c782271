//! The durable provenance of a salvage: where each change stood in its branch, and what became of it there.
//!
//! The log holds the origins as records of [`ORIGIN_COLLECTION`]. They have no keys and no values, so no erasure needs them.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_wire::collection::ORIGIN_COLLECTION;
use pallas_wire::erasure::hash_key;
use pallas_wire::ids::BranchId;
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Query};
use pallas_wire::register::fork::Fork;
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Write};
use serde::{Deserialize, Serialize};

use super::queries::{QueryFailure, QueryRunner, query_entries};
use super::write_ids::generate_write_id;
use crate::erasure::SERVER_AUTHOR;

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
    pub fn from_position(position: WritePosition) -> Self {
        Self { position, batch_offset: None }
    }

    /// Returns false also if the bound of `other` leaves the order open. A position up to `fork_position` is shared.
    pub fn certainly_precedes(self, other: Self, fork_position: WritePosition) -> bool {
        match (self.batch_offset, other.batch_offset) {
            (Some(own), Some(other)) => own < other,
            (None, Some(_)) => self.position <= fork_position,
            (_, None) => self < other,
        }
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    pub rank: Rank,
    pub operation: Operation,
    pub outcome: Outcome,
    /// Whether the write creates a marker.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_erasure: bool,
    /// For the deletion of a marker, whether the last shared entry of its key is a deletion. The marker makes all of them
    /// read as one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_deleted_at_fork: bool,
    /// Whether the change belongs to the [restored tail](super::restored_tail).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restored: bool,
    /// For a resolution, which may have no entry, the position of its conflict in the branch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resolved_position: Option<WritePosition>,
    /// Set unless a sealed source has stated `outcome`. It is then evaluated again when earlier writes return.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conditions: Option<Box<Conditions>>,
}

/// What the outcome of an unsealed change depends on, and its entry lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Conditions {
    pub if_version: Option<WritePosition>,
    pub read_version: Option<WritePosition>,
    pub authorization: Authorization,
    /// Set if earlier writes have returned while the value of the change was in neither the log nor the source.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_outcome_stale: bool,
}

impl Origin {
    pub fn is_conditional(&self) -> bool {
        self.conditions.as_ref().is_some_and(|conditions| conditions.if_version.is_some())
    }

    pub fn is_outcome_stale(&self) -> bool {
        self.conditions.as_ref().is_some_and(|conditions| conditions.is_outcome_stale)
    }

    /// Of two sources of a batch, the one that misses an import counts too few positions.
    fn get_precision(&self) -> impl Ord + use<> {
        (self.conditions.is_none(), self.rank.get_exact_position(), std::cmp::Reverse(self.rank.position))
    }
}

/// The value of a record of [`ORIGIN_COLLECTION`], whose id starts with the branch and a slash.
#[derive(Default, Serialize, Deserialize)]
struct OriginList {
    origins: Vec<(ChangeId, Origin)>,
    /// The ids under which parts of writes are logged, each with the id of its write.
    aliases: Vec<(WriteId, WriteId)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Origins {
    branch: BranchId,
    origins: BTreeMap<ChangeId, Origin>,
    aliases: BTreeMap<WriteId, WriteId>,
    /// The inverse of `aliases`.
    aliases_by_write: BTreeMap<WriteId, BTreeSet<WriteId>>,
    /// Every position of the branch up to this one is shared or has an origin.
    complete_position: WritePosition,
    /// The higher positions that have an origin.
    later_positions: BTreeSet<WritePosition>,
    /// The changes whose outcome is not `applied`, or once was not, by their exact position.
    conflicts: BTreeMap<WritePosition, ChangeId>,
    /// A rank of each write that has been unsealed.
    unsealed_ranks: BTreeMap<WriteId, Rank>,
    /// The writes that resolve conflicts, each with the position of one.
    resolutions: BTreeSet<(WriteId, WritePosition)>,
    /// The rank of each marker.
    marker_ranks: BTreeMap<WriteId, Rank>,
    /// The first write of each producer without a store tag, by the tag that its store would adopt.
    first_untagged_writes: BTreeMap<[u8; 3], (WriteId, WritePosition)>,
    /// Whether a sealed source has stated any origin.
    pub has_sealed_origin: bool,
    unlogged_changes: BTreeSet<ChangeId>,
    unlogged_aliases: BTreeSet<WriteId>,
    /// The position of the last list that has been read.
    cursor: WritePosition,
}

/// Returns the id of each change of the write `write_id` to `keys`.
pub(super) fn list_change_ids<'a>(write_id: WriteId, keys: impl IntoIterator<Item = &'a RecordKey>) -> Vec<ChangeId> {
    let mut counts = BTreeMap::<u64, u32>::new();
    let create_id = |key| {
        let key_digest = hash_key(key);
        ChangeId {
            key_digest,
            write_id,
            occurrence: *counts.entry(key_digest).and_modify(|count| *count += 1).or_default(),
        }
    };
    keys.into_iter().map(create_id).collect()
}

impl Origins {
    pub fn new(Fork { branch, position }: Fork) -> Self {
        Self { branch, complete_position: position, ..Self::default() }
    }

    /// Returns whether all changes of the branch before `rank` are known.
    pub fn is_complete_before(&self, rank: Rank) -> bool {
        rank.get_exact_position().is_some_and(|position| position.0 <= self.complete_position.0 + 1)
    }

    /// Returns whether all changes of the branch up to `position` are known.
    pub fn is_complete_through(&self, position: WritePosition) -> bool {
        position <= self.complete_position
    }

    /// Reads the lists that the log has gained, which an earlier server or another source may have logged.
    pub fn read_new_lists(&mut self, run_query: QueryRunner<'_>) -> Result<(), QueryFailure> {
        let mut cursor = Some(self.cursor);
        while let Some(after) = cursor {
            let filter =
                ChangeFilter { collection: Some(ORIGIN_COLLECTION.into()), id_prefix: format!("{}/", self.branch) };
            let page = query_entries(run_query, Query::Changes { filter, after, limit: MAX_PAGE_ITEMS })?;
            for entry in &page.items {
                // Without a list, its writes count as rivals.
                let list: OriginList = serde_json::from_slice(&entry.value).unwrap_or_default();
                list.aliases.into_iter().for_each(|(alias, write_id)| _ = self.store_alias(alias, write_id));
                for (id, origin) in list.origins {
                    if self.origins.get(&id).is_none_or(|known| known.get_precision() <= origin.get_precision()) {
                        self.store_origin(id, origin);
                    }
                }
                self.cursor = entry.position;
            }
            cursor = page.next;
        }
        Ok(())
    }

    /// Returns false if `origin` adds nothing to what is known of the change `id`.
    pub fn insert_origin(&mut self, id: ChangeId, origin: &Origin) -> bool {
        let id = self.resolve_alias(id);
        let is_new = self.origins.get(&id).is_none_or(|known| known.get_precision() < origin.get_precision());
        if is_new {
            let is_deleted_at_fork =
                origin.is_deleted_at_fork || self.origins.get(&id).is_some_and(|known| known.is_deleted_at_fork);
            self.store_origin(id, Origin { is_deleted_at_fork, ..origin.clone() });
            self.unlogged_changes.insert(id);
        }
        is_new
    }

    /// Records that `alias` is the id of some changes of the write `write_id`.
    pub fn insert_alias(&mut self, alias: WriteId, write_id: WriteId) {
        if self.store_alias(alias, self.resolve_write_id(write_id)) {
            self.unlogged_aliases.insert(alias);
        }
    }

    /// Returns whether `alias` is new.
    fn store_alias(&mut self, alias: WriteId, write_id: WriteId) -> bool {
        self.aliases_by_write.entry(write_id).or_default().insert(alias);
        self.aliases.insert(alias, write_id).is_none()
    }

    pub fn has_alias(&self, write_id: WriteId) -> bool {
        self.aliases_by_write.contains_key(&write_id)
    }

    /// `None` marks the current outcome as stale. Does nothing to a change whose outcome a sealed source has stated.
    pub fn set_outcome(&mut self, id: ChangeId, outcome: Option<Outcome>) {
        let Some(mut origin) = self.origins.get(&id).cloned() else { return };
        let Some(conditions) = &mut origin.conditions else { return };
        (conditions.is_outcome_stale, origin.outcome) = (outcome.is_none(), outcome.unwrap_or(origin.outcome));
        if origin != self.origins[&id] {
            self.store_origin(id, origin);
            self.unlogged_changes.insert(id);
        }
    }

    /// Makes the next source that has one of `write_ids` evaluate it.
    pub fn invalidate_outcomes(&mut self, write_ids: &BTreeSet<WriteId>) {
        if !write_ids.is_empty() {
            let ids = Vec::from_iter(self.origins.keys().copied().filter(|id| write_ids.contains(&id.write_id)));
            ids.into_iter().for_each(|id| self.set_outcome(id, None));
        }
    }

    fn store_origin(&mut self, id: ChangeId, origin: Origin) {
        if let Some(position) = origin.rank.get_exact_position().filter(|_| origin.outcome != Outcome::Applied) {
            self.conflicts.insert(position, id);
        }
        if !id.write_id.producer.has_store_tag() {
            let write = (id.write_id, origin.rank.position);
            let first_write = self.first_untagged_writes.entry(id.write_id.producer.get_store_tag()).or_insert(write);
            *first_write = write.min(*first_write);
        }
        self.later_positions
            .extend(origin.rank.get_exact_position().filter(|&position| position > self.complete_position));
        while self.later_positions.remove(&WritePosition(self.complete_position.0 + 1)) {
            self.complete_position.0 += 1;
        }
        self.has_sealed_origin |= origin.conditions.is_none();
        if origin.is_erasure {
            // The marker follows the deletions of its write.
            let rank = self.marker_ranks.entry(id.write_id).or_insert(origin.rank);
            if origin.operation == Operation::Put {
                *rank = origin.rank;
            }
        }
        self.resolutions.extend(origin.resolved_position.map(|position| (id.write_id, position)));
        match origin.conditions {
            Some(_) => self.unsealed_ranks.insert(id.write_id, origin.rank),
            None => self.unsealed_ranks.remove(&id.write_id),
        };
        self.origins.insert(id, origin);
    }

    pub fn resolve_write_id(&self, write_id: WriteId) -> WriteId {
        self.aliases.get(&write_id).copied().unwrap_or(write_id)
    }

    /// Returns `write_id` and its aliases.
    pub fn list_write_ids(&self, write_id: WriteId) -> impl Iterator<Item = WriteId> {
        std::iter::once(write_id).chain(self.aliases_by_write.get(&write_id).into_iter().flatten().copied())
    }

    pub fn resolve_alias(&self, id: ChangeId) -> ChangeId {
        ChangeId { write_id: self.resolve_write_id(id.write_id), ..id }
    }

    pub fn find_origin(&self, id: ChangeId) -> Option<&Origin> {
        self.origins.get(&self.resolve_alias(id))
    }

    /// Iterates over the changes of the branch to `key`, in no particular order.
    pub fn iter_key_origins(&self, key: &RecordKey) -> impl Iterator<Item = (ChangeId, &Origin)> {
        let write_id = WriteId { producer: Default::default(), sequence: 0 };
        let first = ChangeId { key_digest: hash_key(key), write_id, occurrence: 0 };
        let origins = self.origins.range(first..).map(|(&id, origin)| (id, origin));
        origins.take_while(move |(id, _)| id.key_digest == first.key_digest)
    }

    /// Returns the change at `position` of the branch, unless its outcome was `applied`.
    pub fn find_conflict(&self, position: WritePosition) -> Option<(ChangeId, &Origin)> {
        let id = *self.conflicts.get(&position)?;
        let origin = &self.origins[&id];
        (origin.outcome != Outcome::Applied && origin.rank == Rank::from_position(position)).then_some((id, origin))
    }

    /// Returns the change at `position` of the branch, whatever its outcome. It scans all origins.
    pub fn find_change(&self, position: WritePosition) -> Option<(ChangeId, &Origin)> {
        (self.is_complete_through(position) || self.later_positions.contains(&position)).then_some(())?;
        let mut origins = self.origins.iter().map(|(&id, origin)| (id, origin));
        origins.find(|(_, origin)| origin.rank == Rank::from_position(position))
    }

    pub fn find_marker_rank(&self, write_id: WriteId) -> Option<Rank> {
        self.marker_ranks.get(&self.resolve_write_id(write_id)).copied()
    }

    pub fn find_first_untagged_write(&self, store_tag: [u8; 3]) -> Option<(WriteId, WritePosition)> {
        self.first_untagged_writes.get(&store_tag).copied()
    }

    /// Iterates over the positions of the conflicts that `write_id` resolves.
    pub fn iter_resolved_positions(&self, write_id: WriteId) -> impl Iterator<Item = WritePosition> {
        let range = (write_id, WritePosition(0))..=(write_id, WritePosition(u64::MAX));
        self.resolutions.range(range).map(|&(_, position)| position)
    }

    /// Lists the unsealed writes from `first_rank` on, in the order of the branch.
    pub fn list_unsealed_writes(&self, first_rank: Rank) -> Vec<WriteId> {
        let mut writes = Vec::from_iter(self.unsealed_ranks.iter().filter(|(_, rank)| **rank >= first_rank));
        writes.sort_by_key(|(_, rank)| **rank);
        writes.into_iter().map(|(&write_id, _)| write_id).collect()
    }

    pub fn has_unlogged_changes(&self) -> bool {
        !self.unlogged_changes.is_empty() || !self.unlogged_aliases.is_empty()
    }

    /// Returns the writes that log all unlogged changes.
    ///
    /// The lowest rank is last. So if only some are saved, the next replay evaluates from that rank again.
    pub fn take_writes(&mut self, is_space_short: bool) -> Vec<AdmittedWrite> {
        let max_count = if is_space_short { MAX_ORIGINS_PER_SMALL_WRITE } else { MAX_ORIGINS_PER_WRITE };
        let ids = std::mem::take(&mut self.unlogged_changes);
        let mut origins = Vec::from_iter(ids.into_iter().map(|id| (id, self.origins[&id].clone())));
        origins.sort_by_key(|(_, origin)| std::cmp::Reverse(origin.rank));
        let ids = std::mem::take(&mut self.unlogged_aliases);
        let aliases = Vec::from_iter(ids.into_iter().map(|alias| (alias, self.aliases[&alias])));
        let alias_lists =
            aliases.chunks(max_count).map(|aliases| OriginList { aliases: aliases.into(), ..OriginList::default() });
        let origin_lists =
            origins.chunks(max_count).map(|origins| OriginList { origins: origins.into(), ..OriginList::default() });
        alias_lists.chain(origin_lists).map(|list| self.create_write(&list)).collect()
    }

    fn create_write(&self, list: &OriginList) -> AdmittedWrite {
        let value = serde_json::to_vec(list).expect("a list of origins has no map with composite keys");
        // An outcome may return to an earlier value, so an equal list can be new.
        let id = generate_write_id(self.branch, &[&self.cursor.0.to_be_bytes(), &value[..]].concat());
        let key = RecordKey { collection: ORIGIN_COLLECTION.into(), id: format!("{}/{}", self.branch, id.producer) };
        let changes = vec![Change::new(key, Operation::Put, value)];
        AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes }, SERVER_AUTHOR.into())
    }
}

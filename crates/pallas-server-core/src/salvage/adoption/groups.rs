//! Divides the keys that the branch has written into groups, each of which an adoption changes as a whole or not at all.
//!
//! A write whose effect here differs from that in the branch links its keys, and those of the conflicts that it resolves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_wire::attachment::{create_descriptor_prefix, find_descriptor_prefix};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION, ORIGIN_COLLECTION, is_portable_collection};
use pallas_wire::erasure::hash_key;
use pallas_wire::ids::BranchId;
use pallas_wire::write::Change;
use serde::{Deserialize, Serialize};

use crate::salvage::Replay;
use crate::salvage::erasures::find_record_key;
use crate::salvage::history::Resolution;
use crate::salvage::origins::{ChangeId, Rank};
use crate::salvage::queries::{QueryResult, QueryRunner, read_changes, read_entry_page};

/// Starts the ids of the records of [`ORIGIN_COLLECTION`] that hold an [`EffectList`].
const EFFECT_ID_PREFIX: &str = "effects/";

/// Whether each of some batches has an effect after the adoption that logs this list. Its entries no longer show that.
#[derive(Default, Serialize, Deserialize)]
struct EffectList {
    items: Vec<((BranchId, WriteId), bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Group {
    pub keys: BTreeSet<RecordKey>,
    /// The batches that link them, each with whether it has an effect in the branch.
    batch_effects: Vec<(WriteId, bool)>,
    /// Whether one of those resolves a conflict that an app has resolved here, perhaps with the same changes.
    pub repeats_resolution: bool,
}

/// A write whose effect here differs from that in the branch.
#[derive(Default)]
struct DifferingWrite {
    keys: Vec<RecordKey>,
    is_effective: bool,
    repeats_resolution: bool,
}

impl Replay {
    /// Evaluates the unsealed writes again, with all that is known now, and returns the groups.
    pub(super) fn list_groups(&mut self, run_query: QueryRunner<'_>) -> QueryResult<VecDeque<Group>> {
        let (mut keys, entries) = self.scan_log(run_query)?;
        let unsealed_writes = self.read_unsealed_writes(run_query, &keys)?;
        self.evaluate_writes(run_query, &unsealed_writes, &[])?;
        let descriptor_keys = self.list_overwritten_descriptors(run_query, &keys)?;
        keys.extend(descriptor_keys.into_iter().map(|key| (hash_key(&key), key)));
        let mut writes = self.list_differing_writes(run_query, entries)?;
        for (id, origin) in self.origins.iter_changes(Rank::default()) {
            let Some(position) = origin.resolved_position.filter(|_| origin.outcome.is_effective()) else { continue };
            let Some(conflict) = self.find_branch_entry(run_query, position)? else { continue };
            if let Some(write) = writes.get_mut(&id.write_id) {
                write.repeats_resolution |= self.find_resolution(run_query, &conflict)? == Some(Resolution::App);
                write.keys.push(conflict.key.clone());
            }
            keys.insert(hash_key(&conflict.key), conflict.key);
        }
        // An attachment that the branch has erased goes only with the deletion of its record.
        let uploads = self.list_omitted_uploads(run_query)?.into_iter();
        let upload_keys = Vec::from_iter(
            uploads.map(|(upload, _)| vec![upload.key.create_descriptor_key(), upload.key.create_record_key()]),
        );
        keys.extend(upload_keys.iter().flatten().map(|key| (hash_key(key), key.clone())));
        // Each key points to a lower one of its group.
        let mut parents = BTreeMap::new();
        for pair in writes.values().map(|write| &write.keys).chain(&upload_keys).flat_map(|keys| keys.windows(2)) {
            let (left, right) = (find_root(&mut parents, &pair[0]), find_root(&mut parents, &pair[1]));
            parents.extend((left != right).then_some((left.max(right), left.min(right))));
        }
        let mut groups = BTreeMap::<_, Group>::new();
        for key in keys.values().filter(|key| is_portable_collection(&key.collection)) {
            groups.entry(find_root(&mut parents, key)).or_default().keys.insert(key.clone());
        }
        for (&write_id, write) in writes.iter().filter(|(_, write)| write.keys.len() > 1) {
            let group = groups.entry(find_root(&mut parents, &write.keys[0])).or_default();
            group.batch_effects.push((write_id, write.is_effective));
            group.repeats_resolution |= write.repeats_resolution;
        }
        // A descriptor needs its chunks, so they go first.
        let (chunks, others): (Vec<_>, _) =
            groups.into_iter().partition(|(root, _)| root.collection == CHUNK_COLLECTION);
        Ok(chunks.into_iter().chain(others).map(|(_, group)| group).collect())
    }

    /// Returns the descriptors that a shared write has overwritten, of those records of `keys` that have an origin up to
    /// the fork position. A lost stripe may have created or deleted the record, which decides whether the conflict shows
    /// the previous descriptor.
    fn list_overwritten_descriptors(
        &self,
        run_query: QueryRunner<'_>,
        keys: &BTreeMap<u64, RecordKey>,
    ) -> QueryResult<Vec<RecordKey>> {
        let changes = self.origins.iter_changes(Rank::default());
        let shared_changes = changes.take_while(|(_, origin)| origin.rank.position <= self.fork.position);
        let record_keys = shared_changes.filter_map(|(id, _)| keys.get(&id.key_digest));
        let prefixes = BTreeSet::from_iter(record_keys.map(|key| create_descriptor_prefix(&key.collection, &key.id)));
        if prefixes.is_empty() {
            return Ok(Vec::new());
        }
        let has_prefix =
            |key: &RecordKey| find_descriptor_prefix(key).is_some_and(|prefix| prefixes.contains(&prefix.id));
        let entries = read_changes(run_query, ATTACHMENT_COLLECTION, "", WritePosition(0))?.into_iter();
        let overwrites =
            entries.filter(|entry| entry.position <= self.fork.position && entry.outcome == Outcome::Overwrote);
        Ok(overwrites.map(|entry| entry.key).filter(has_prefix).collect())
    }

    /// `entries` are those of [`Self::scan_log`].
    fn list_differing_writes(
        &self,
        run_query: QueryRunner<'_>,
        entries: Vec<(ChangeId, LogEntry)>,
    ) -> QueryResult<BTreeMap<WriteId, DifferingWrite>> {
        let lists = read_changes(run_query, ORIGIN_COLLECTION, EFFECT_ID_PREFIX, self.fork.position)?.into_iter();
        let lists = lists.filter(|entry| entry.outcome.is_effective());
        let adopted_effects = BTreeMap::from_iter(
            lists.flat_map(|entry| serde_json::from_slice::<EffectList>(&entry.value).unwrap_or_default().items),
        );
        let mut writes = BTreeMap::<_, DifferingWrite>::new();
        for (id, entry) in entries {
            let is_effective = self.origins.find_origin(id).is_some_and(|origin| origin.outcome.is_effective());
            let adopted_effect = adopted_effects.get(&(self.fork.branch, id.write_id)).copied();
            if adopted_effect.unwrap_or(entry.outcome.is_effective()) != is_effective {
                writes
                    .entry(id.write_id)
                    .or_insert(DifferingWrite { is_effective, ..Default::default() })
                    .keys
                    .push(entry.key);
            }
        }
        Ok(writes)
    }

    /// Returns the change that records the adoption of the batches of `group`, whose keys end at `last_position`.
    pub(super) fn create_effect_list(&self, group: &Group, last_position: WritePosition) -> Option<Change> {
        group.batch_effects.first()?;
        let items =
            group.batch_effects.iter().map(|&(id, is_effective)| ((self.fork.branch, id), is_effective)).collect();
        let value = serde_json::to_vec(&EffectList { items }).expect("a list of effects has only ids and flags");
        let id = format!("{EFFECT_ID_PREFIX}{}", self.generate_id(&(last_position, &value)).producer);
        Some(Change::new(RecordKey { collection: ORIGIN_COLLECTION.into(), id }, Operation::Put, value))
    }

    /// Returns the keys of the branch's changes by their digests, and the entries of those that may link records, without
    /// their values.
    #[expect(clippy::type_complexity)]
    fn scan_log(
        &self,
        run_query: QueryRunner<'_>,
    ) -> QueryResult<(BTreeMap<u64, RecordKey>, Vec<(ChangeId, LogEntry)>)> {
        let first_restored = self.origins.iter_changes(Rank::default()).find(|(_, origin)| origin.is_restored);
        let mut cursor =
            Some(first_restored.map_or(self.fork.position, |(_, origin)| WritePosition(origin.rank.position.0 - 1)));
        let (mut keys, mut entries) = (BTreeMap::new(), Vec::new());
        while let Some(after) = cursor {
            let page = read_entry_page(run_query, after, WritePosition(u64::MAX))?;
            cursor = page.next;
            for entry in page.items {
                for key in [Some(entry.key.clone()), find_record_key(&entry.key, &entry.value)].into_iter().flatten() {
                    if self.origins.iter_key_changes(hash_key(&key)).next().is_some() {
                        keys.insert(hash_key(&key), key);
                    }
                }
                let id = ChangeId { key_digest: hash_key(&entry.key), write_id: entry.write_id, occurrence: 0 };
                let is_erased =
                    self.erasures.is_erased(&entry) || entry.outcome == Outcome::Erased && entry.value.is_empty();
                let is_linked =
                    is_portable_collection(&entry.key.collection) && entry.key.collection != CHUNK_COLLECTION;
                if is_linked && !is_erased && self.origins.find_origin(id).is_some() {
                    entries.push((id, LogEntry { value: Bytes::new(), ..entry }));
                }
            }
        }
        Ok((keys, entries))
    }
}

/// Returns the lowest key of the group of `key`, and shortens the path to it.
fn find_root<'a>(parents: &mut BTreeMap<&'a RecordKey, &'a RecordKey>, key: &'a RecordKey) -> &'a RecordKey {
    let path = Vec::from_iter(std::iter::successors(Some(key), |key| parents.get(key).copied()));
    let root = path[path.len() - 1];
    parents.extend(path[..path.len() - 1].iter().map(|&key| (key, root)));
    root
}

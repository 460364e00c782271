//! What a salvage may add to a log, and what it must not replace (rules F5 and F8).

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId, WritePosition};
use pallas_model::record::LogReader;
use pallas_server_core::annotation::{derive_write_id, is_generated_by_salvage};
use pallas_wire::collection::{ORIGIN_COLLECTION, is_reserved_collection};
use pallas_wire::ids::BranchId;

use super::{History, IssuedWrite, Log, Obligation};
use crate::checks::erasure::{ERASABLE_COLLECTION, is_erased};
use crate::environment::Environment;
use crate::violation::Check;

/// Each value of the workload has one member, a number.
fn parse_number(value: &[u8]) -> Option<u64> {
    serde_json::from_slice::<serde_json::Map<_, _>>(value).ok()?.values().next()?.as_u64()
}

fn is_edit(entry: &LogEntry) -> bool {
    matches!(entry.operation, Operation::Patch | Operation::Increment)
}

/// Returns whether `number` is the value of one of `entries` plus some of their increments.
fn is_derivable(entries: &[&LogEntry], number: u64) -> bool {
    let (increments, bases): (Vec<&LogEntry>, _) =
        entries.iter().partition(|entry| entry.operation == Operation::Increment);
    let mut sums = BTreeSet::from_iter(bases.iter().filter_map(|entry| parse_number(&entry.value)));
    for amount in increments.iter().filter_map(|entry| parse_number(&entry.value)) {
        sums.extend(Vec::from_iter(sums.iter().map(|sum| sum + amount).take_while(|&sum| sum <= number)));
    }
    sums.contains(&number)
}

/// Lists the entries of `key` among the first `length` of `log` that are not erased.
fn list_intact_entries<'a>(log: &'a [LogEntry], length: usize, key: &RecordKey) -> Vec<&'a LogEntry> {
    log[..length].iter().filter(|entry| entry.key == *key && !is_erased(log, entry)).collect()
}

/// Returns the writes of apps to each record of `log`.
fn map_write_ids(log: &[LogEntry]) -> BTreeMap<&RecordKey, BTreeSet<WriteId>> {
    let mut ids = BTreeMap::<_, BTreeSet<_>>::new();
    for entry in log
        .iter()
        .filter(|entry| !is_reserved_collection(&entry.key.collection) && !is_generated_by_salvage(entry.write_id))
    {
        ids.entry(&entry.key).or_default().insert(entry.write_id);
    }
    ids
}

/// Returns the origins that `entries` state, each as a pair of a change id and its origin.
fn list_origins<'a>(entries: impl IntoIterator<Item = &'a LogEntry>) -> impl Iterator<Item = serde_json::Value> {
    let lists = entries.into_iter().filter(|entry| entry.key.collection == ORIGIN_COLLECTION);
    let lists = lists.filter_map(|entry| serde_json::from_slice::<serde_json::Value>(&entry.value).ok());
    lists.flat_map(|list| list["origins"].as_array().cloned().unwrap_or_default())
}

fn parse_write_id(origin: &serde_json::Value) -> Option<WriteId> {
    serde_json::from_value(origin[0]["write_id"].clone()).ok()
}

fn has_origin(log: &[LogEntry], write_id: WriteId) -> bool {
    list_origins(log).any(|origin| parse_write_id(&origin) == Some(write_id))
}

/// Returns the writes whose exact position in `branch` the origins of `log` state.
fn list_ranked_writes(log: &[LogEntry], branch: BranchId) -> BTreeSet<WriteId> {
    let prefix = format!("{branch}/");
    let origins = list_origins(log.iter().filter(|entry| entry.key.id.starts_with(&prefix)));
    let exact = origins.filter(|origin| origin[1]["rank"]["batch_offset"].is_null());
    exact.filter_map(|origin| parse_write_id(&origin)).collect()
}

impl History {
    /// Treats `entry` as issued if salvage has logged it again under a derived id, after an erasure of its original.
    /// An edit may be logged again, without an effect, ahead of that erasure. A change that the log has omitted from its
    /// write has such an id too.
    pub(super) fn register_repeated_change(&mut self, branch: BranchId, entry: &LogEntry) {
        let (id, log) = (entry.write_id, &self.logs[&branch].entries);
        if entry.key.collection != ERASABLE_COLLECTION || self.writes.contains_key(&id) {
            return;
        }
        let mut originals = log.iter().filter(|other| other.key == entry.key);
        let original = originals.find(|other| derive_write_id(other.write_id, &entry.key) == id);
        let is_edit_without_effect = is_edit(entry) && !entry.outcome.is_effective();
        let original =
            original.filter(|original| original.value.is_empty() || is_erased(log, original) || is_edit_without_effect);
        let find_partial_write = || {
            log.iter()
                .rfind(|other| derive_write_id(other.write_id, &entry.key) == id)
                .filter(|partial| log.iter().all(|other| other.write_id != partial.write_id || other.key != entry.key))
        };
        let original = original.or_else(find_partial_write);
        let Some((&original_id, write)) = original.and_then(|entry| self.writes.get_key_value(&entry.write_id)) else {
            return;
        };
        let changes = write.changes.iter().filter(|change| change.key == entry.key).cloned().collect();
        self.writes.insert(
            id,
            IssuedWrite { changes, predecessor: None, obligation: Obligation::Unaccepted, replacement: None, ..*write },
        );
        let issued_at = self.erasures.issued_at.get(&original_id).copied();
        self.erasures.issued_at.extend(issued_at.map(|issued_at| (id, issued_at)));
        self.known_markers.extend(self.known_markers.get(&original_id).map(|&marker| (id, marker)));
    }

    /// Requires that `entry`, the last of `branch`, is logged once, and has no value that is invented or erased.
    pub(super) fn check_correction(&self, environment: &mut Environment, branch: BranchId, entry: &LogEntry) {
        let log = &self.logs[&branch];
        let (earlier, own) = log.entries.split_at(log.first_indexes[&entry.write_id]);
        let is_once = own.iter().all(|other| other.write_id == entry.write_id);
        let is_reserved = is_reserved_collection(&entry.key.collection);
        let is_known = is_reserved || earlier.iter().chain(&own[..own.len() - 1]).any(|other| other.key == entry.key);
        let description = format_args!("the correction {entry:?} is logged twice, or has a new key");
        environment.require(Check::SavedExactlyOnce, is_once && is_known, description);
        self.erasures.check_erased_positions(environment, &log.entries, entry, |erased| {
            self.may_be_erased_by_salvage(branch, erased)
                // A purge precedes its marker, which its first branch may have appended without a quorum.
                || self.erasures.iter_later_unserved_erasures(erased).any(|id| has_origin(&log.entries, id))
                || log.first_indexes.contains_key(&derive_write_id(erased.write_id, &erased.key))
        });
        let Some(number) = parse_number(&entry.value).filter(|_| !is_reserved) else { return };
        let sources = list_intact_entries(&log.entries, log.entries.len() - 1, &entry.key);
        // The salvage of a branch includes its own corrections, which may arrive before their sources.
        let is_inherited = self.logs.iter().filter(|(other, _)| **other != branch).any(|(_, other)| {
            other.entries.iter().any(|other| (other.write_id, &other.value) == (entry.write_id, &entry.value))
        });
        let has_source = is_inherited
            || sources.iter().any(|source| (source.operation, &source.value) == (entry.operation, &entry.value))
            || entry.operation == Operation::Put && is_derivable(&sources, number);
        let description = format_args!("the value of the correction {entry:?} is invented or erased");
        environment.require(Check::SavedExactlyOnce, has_source, description);
    }

    /// Requires that the last write of `branch`, which has a correction, keeps the effects of that branch's own writes.
    /// It may replace those that a salvaged marker covers, which must then be erased.
    pub(super) fn check_corrected_records(&mut self, environment: &mut Environment, branch: BranchId, id: WriteId) {
        let (log, start_index) = (&self.logs[&branch].entries, self.logs[&branch].first_indexes[&id]);
        let changed = log[start_index..].iter().filter(|entry| entry.outcome.is_effective()).map(|entry| &entry.key);
        let mut replaced_positions = Vec::new();
        for key in BTreeSet::from_iter(changed.filter(|key| !is_reserved_collection(&key.collection))) {
            let [before, after] = [start_index, log.len()].map(|length| {
                let Ok(state) = log.read_key_state(key, WritePosition(length as u64));
                state.to_record().and_then(|record| parse_number(&record.value))
            });
            let mut sources = list_intact_entries(log, log.len(), key);
            let covered = Vec::from_iter(sources.iter().copied().filter(|entry| self.may_be_covered(branch, entry)));
            let is_own = |entry: &LogEntry| entry.outcome.is_effective() && self.is_own_write(branch, entry.write_id);
            // An edit of an erased value is listed again as a conflict.
            let is_listed_again = |entry: &LogEntry| self.is_logged(branch, derive_write_id(entry.write_id, key));
            let keeps_own_writes = |sources: &[&LogEntry]| {
                let mut own = sources.iter().filter(|entry| is_own(entry));
                before == after || own.all(|entry| is_edit(entry) && is_listed_again(entry))
            };
            // The correction may restore the last own `put`, without the later edits of a covered author.
            let own = Vec::from_iter(sources.iter().copied().filter(|entry| is_own(entry)));
            let later = own.iter().rev().take_while(|entry| is_edit(entry)).filter(|edit| !is_listed_again(edit));
            let last_put = own.iter().rfind(|entry| !is_edit(entry)).filter(|entry| entry.operation == Operation::Put);
            if before != after
                && last_put.is_some_and(|put| after.is_some() && parse_number(&put.value) == after)
                && later.clone().all(|edit| covered.contains(edit))
            {
                replaced_positions.extend(later.map(|edit| (branch, edit.position)));
                continue;
            }
            // It may restore an earlier `put` if the authors of all later own writes had missed a marker (rules E4 and E7).
            let has_missed_erasure = |entry: &LogEntry| {
                self.has_missed_erasure(entry.write_id, key) || self.follows_own_covered_put(branch, entry)
            };
            let unlisted =
                Vec::from_iter(own.iter().copied().filter(|entry| !is_edit(entry) || !is_listed_again(entry)));
            if let Some(index) = unlisted.iter().rposition(|entry| !has_missed_erasure(entry))
                && before != after
                && unlisted[index].operation == Operation::Put
                && after.is_some_and(|number| parse_number(&unlisted[index].value) == Some(number))
            {
                replaced_positions.extend(unlisted[index + 1..].iter().map(|entry| (branch, entry.position)));
                continue;
            }
            let (mut is_kept, mut replaced_put) = (keeps_own_writes(&sources), None);
            // Up to a later creation, the own writes lose their effect: also an informed edit has no record then.
            for entry in covered {
                if is_kept {
                    break;
                }
                sources.retain(|source| source.position != entry.position);
                is_kept = keeps_own_writes(&sources);
                if entry.operation == Operation::Put && entry.outcome.is_effective() {
                    replaced_put = Some((branch, entry.position));
                }
            }
            replaced_positions.extend(replaced_put);
            let description = format_args!("the correction {id:?} replaces {before:?} by {after:?}, after {sources:?}");
            environment.require(Check::Rule("F5"), is_kept, description);
        }
        self.replaced_positions.extend(replaced_positions);
    }

    pub(super) fn may_be_erased_by_salvage(&self, branch: BranchId, entry: &LogEntry) -> bool {
        self.may_be_covered(branch, entry)
            || self.has_missed_erasure(entry.write_id, self.erasures.get_owning_record(&entry.key))
            || self.follows_own_covered_put(branch, entry)
    }

    /// Returns whether `entry` changes a `put` of its own device that had missed a marker, before `branch` has salvaged that
    /// marker. Its author has then changed the erased record, and no later one (rule E7).
    fn follows_own_covered_put(&self, branch: BranchId, entry: &LogEntry) -> bool {
        let log = &self.logs[&branch];
        let earlier = log.entries[..entry.position.0 as usize - 1].iter().rev();
        let bases = earlier.filter(|other| other.key == entry.key && other.outcome.is_effective() && !is_edit(other));
        let own_puts = bases.take_while(|base| base.operation == Operation::Put && base.device == entry.device);
        let is_offered_in_branch = self.known_markers.get(&entry.write_id).is_none_or(|known| known.branch == branch);
        let markers = self.erasures.marker_writes.iter().filter(|(marker_id, key)| {
            **key == entry.key && log.first_indexes.get(marker_id).is_none_or(|&index| index as u64 >= entry.position.0)
        });
        let has_covered_base = |marker_id| {
            // If a server has served the marker, a later `put` may be an informed creation.
            let put_count =
                if self.is_logged_elsewhere(branch, marker_id) { is_edit(entry).into() } else { usize::MAX };
            own_puts.clone().take(put_count).any(|put| self.has_missed_marker(put.write_id, marker_id))
        };
        is_offered_in_branch && markers.map(|(&marker_id, _)| marker_id).any(has_covered_base)
    }

    /// Returns whether `entry` is an own write of `branch` that a later salvaged marker could have erased with its record.
    fn may_be_covered(&self, branch: BranchId, entry: &LogEntry) -> bool {
        let (log, is_own) = (self.get_entries(branch), |id| self.is_own_write(branch, id));
        let record = self.erasures.get_owning_record(&entry.key);
        // A purge precedes its marker, and follows the origin of that marker.
        let is_salvaged_marker = |(&id, key): (&WriteId, &RecordKey)| {
            let index = self.logs[&branch].first_indexes.get(&id);
            key == record
                && self.is_logged_elsewhere(branch, id)
                && index.map_or_else(|| has_origin(log, id), |&index| index as u64 >= entry.position.0)
        };
        is_own(entry.write_id)
            && self.erasures.marker_writes.iter().any(is_salvaged_marker)
            && self.erasures.may_be_erased(log, entry, |id| is_own(id) && !self.has_missed_erasure(id, record))
    }

    /// Returns a value of `branch` that a marker which it has salvaged must erase, and that is not erased (rule E7).
    pub fn find_unerased_value(&self, branch: BranchId) -> Option<&LogEntry> {
        let mut marker_ids =
            self.erasures.marker_writes.keys().filter(|&&id| self.salvaged_writes.contains(&(branch, id)));
        let log = self.get_entries(branch);
        let replaced = log
            .iter()
            .find(|entry| self.replaced_positions.contains(&(branch, entry.position)) && !is_erased(log, entry));
        replaced.or(marker_ids.find_map(|&marker_id| {
            let origin = &self.logs[&self.iter_branches().find(|&other| {
                self.is_logged(other, marker_id) && !self.salvaged_writes.contains(&(other, marker_id))
            })?];
            let precedes_marker =
                |id| origin.first_indexes.get(&id).is_some_and(|&index| index < origin.first_indexes[&marker_id]);
            self.erasures
                .find_unerased_value(log, marker_id, |id| precedes_marker(id) || self.has_missed_marker(id, marker_id))
        }))
    }

    fn has_missed_erasure(&self, write_id: WriteId, key: &RecordKey) -> bool {
        let mut markers = self.erasures.marker_writes.iter();
        markers.any(|(&marker_id, erased)| erased == key && self.has_missed_marker(write_id, marker_id))
    }

    /// Returns whether the author of `write_id` was in the branch that ordered the marker `marker_id`, and did not know of it.
    fn has_missed_marker(&self, write_id: WriteId, marker_id: WriteId) -> bool {
        self.known_markers.get(&write_id).is_some_and(|known| {
            let index = self.logs.get(&known.branch).and_then(|log| log.first_indexes.get(&marker_id));
            // Nobody knows of a marker that its branch has appended and never served, but a salvage may find it.
            let is_unserved = || {
                self.erasures.ordering_branches[&marker_id] == known.branch
                    && self.logs.values().any(|log| has_origin(&log.entries, marker_id))
            };
            !self.salvaged_writes.contains(&(known.branch, marker_id))
                && index.map_or_else(is_unserved, |&index| index as u64 >= known.position.0)
        })
    }

    pub(super) fn is_own_write(&self, branch: BranchId, id: WriteId) -> bool {
        !self.salvaged_writes.contains(&(branch, id)) && !self.is_logged_elsewhere(branch, id)
    }

    fn is_logged_elsewhere(&self, branch: BranchId, id: WriteId) -> bool {
        self.logs.keys().any(|&other| other != branch && self.is_logged(other, id))
    }

    /// Requires that a salvaged `put` or `delete` replaces only writes that some other branch has too, or that an erasure
    /// rightly covers. [`Self::check_corrected_records`] judges a correction of `branch` as a whole.
    pub(super) fn check_salvaged_entry(&self, environment: &mut Environment, branch: BranchId, entry: &LogEntry) {
        let (id, log) = (entry.write_id, self.get_entries(branch));
        let is_replacement =
            entry.outcome.is_effective() && matches!(entry.operation, Operation::Put | Operation::Delete);
        let is_exempt = self.erasures.marker_writes.contains_key(&id)
            || is_generated_by_salvage(id) && !self.is_logged_elsewhere(branch, id)
            || self.offered_writes.contains(&(branch, id));
        if !is_replacement || is_exempt || !self.salvaged_writes.contains(&(branch, id)) {
            return;
        }
        // The server's updates of markers are not issued, and belong to the first branch that logs them.
        let find_branch_index = |id: WriteId| {
            let find_log = || self.iter_branches().position(|branch| self.is_logged(branch, id));
            self.writes.get(&id).map(|write| write.branch_index).or_else(find_log)
        };
        let branch_index = self.iter_branches().position(|other| other == branch);
        let newer = log.iter().filter(|other| other.key == entry.key).find(|other| {
            other.outcome.is_effective()
                && find_branch_index(other.write_id) == branch_index
                && find_branch_index(id) < branch_index
                && self.is_own_write(branch, other.write_id)
                && !(is_erased(log, other)
                    && (self.erasures.may_be_erased(log, other, |id| self.is_own_write(branch, id))
                        || self.may_be_erased_by_salvage(branch, other)))
        });
        let description = format_args!("the salvaged {id:?} replaces the newer {newer:?}");
        environment.require(Check::Rule("F5"), newer.is_none(), description);
        let sources =
            Vec::from_iter(self.logs.iter().filter(|&(&other, _)| other != branch && self.is_logged(other, id)));
        let follows_entry = |other: &&LogEntry| {
            let is_later =
                |(_, source): &(_, &Log)| source.first_indexes.get(&other.write_id) > source.first_indexes.get(&id);
            other.outcome.is_effective()
                && !is_erased(log, other)
                && !sources.is_empty()
                && sources.iter().all(is_later)
        };
        let successor = log.iter().filter(|other| other.key == entry.key).find(follows_entry);
        let description = format_args!("the salvaged {id:?} replaces its successor {successor:?}");
        environment.require(Check::Rule("F5"), successor.is_none(), description);
    }

    /// Requires, after an adoption in `branch`, that each record has the value of another branch if both have the same
    /// writes of it and of the records that batches link to it, and the positions of those writes are known (rule F8).
    pub fn check_adoption(&self, environment: &mut Environment, branch: BranchId) {
        let log = &self.logs[&branch].entries;
        for (other_branch, other) in self.logs.iter().filter(|(other, _)| **other != branch) {
            let shared_length =
                log.iter().zip(&other.entries).take_while(|(own, other)| own.write_id == other.write_id).count();
            let (ranked_ids, own_ids) = (list_ranked_writes(log, *other_branch), map_write_ids(log));
            let mut keys = map_write_ids(&other.entries);
            keys.retain(|key, ids| {
                let is_ranked = |id: &WriteId| other.first_indexes[id] < shared_length || ranked_ids.contains(id);
                own_ids.get(key) == Some(ids)
                    && ids.iter().all(is_ranked)
                    && !self.erasures.marker_writes.values().any(|erased| erased == *key)
            });
            let batches =
                Vec::from_iter(other.entries[shared_length..].chunk_by(|left, right| left.write_id == right.write_id));
            let count_keys = |batch: &[LogEntry], keys: &BTreeMap<_, _>| {
                batch.iter().filter(|entry| keys.contains_key(&entry.key)).count()
            };
            while let Some(batch) = batches.iter().find(|batch| (1..batch.len()).contains(&count_keys(batch, &keys))) {
                batch.iter().for_each(|entry| _ = keys.remove(&entry.key));
            }
            for key in keys.into_keys() {
                let [actual, expected] = [log, &other.entries].map(|entries| {
                    let Ok(state) = entries.read_key_state(key, WritePosition(u64::MAX));
                    state.to_record().map(|record| record.value)
                });
                let description =
                    format_args!("{} is {actual:?} after an adoption, and {expected:?} in its branch", key.id);
                environment.require(Check::Rule("F8"), actual == expected, description);
            }
        }
    }
}

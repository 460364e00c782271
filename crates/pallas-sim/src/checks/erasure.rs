//! Erased values never return, and an erasure changes nothing else. These checks use keys, and none of the digests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId, WritePosition};
use pallas_model::record::LogReader;
use pallas_server_core::annotation::is_generated_by_salvage;
use pallas_wire::collection::{
    CHUNK_COLLECTION, ERASURE_COLLECTION, ORIGIN_COLLECTION, UNLISTED_COLLECTIONS, get_owning_collection,
};
use pallas_wire::erasure::ErasureMarker;
use pallas_wire::ids::BranchId;

use crate::environment::{Environment, Situation};
use crate::violation::Check;

/// The operator erases records of this collection only.
pub(crate) const ERASABLE_COLLECTION: &str = "patients";

/// Returns whether `key` is that of a record that the operator may erase, or of a part of its attachments.
pub(crate) fn is_erasable(key: &RecordKey) -> bool {
    get_owning_collection(key) == ERASABLE_COLLECTION
}

/// Yields each marker of `log` with each key that it erases.
pub(crate) fn iter_markers(log: &[LogEntry]) -> impl Iterator<Item = (&RecordKey, &LogEntry)> {
    let is_marker = |entry: &LogEntry| {
        entry.key.collection == ERASURE_COLLECTION && entry.operation == Operation::Put && entry.outcome.is_effective()
    };
    log.iter().enumerate().filter(move |(_, entry)| is_marker(entry)).flat_map(|(index, marker)| {
        let deletions = log[..index].iter().rev().take_while(|entry| entry.write_id == marker.write_id);
        deletions.map(move |deletion| (&deletion.key, marker))
    })
}

pub(crate) fn is_erased(log: &[LogEntry], entry: &LogEntry) -> bool {
    is_erasable(&entry.key)
        && (iter_markers(log).any(|(key, marker)| *key == entry.key && entry.position < marker.position)
            || log.iter().any(|marker| list_erased_positions(marker).contains(&entry.position)))
}

/// Returns the single entries that `entry` erases, if it is such a marker (rule E7).
fn list_erased_positions(entry: &LogEntry) -> Vec<WritePosition> {
    let is_candidate = is_generated_by_salvage(entry.write_id) && entry.outcome.is_effective();
    let marker = is_candidate.then(|| ErasureMarker::parse(&entry.key, entry.operation, &entry.value)).flatten();
    marker.map(|marker| marker.erased_positions).unwrap_or_default()
}

pub(crate) fn is_marked_complete(log: &[LogEntry], marker: &LogEntry) -> bool {
    let Ok(state) = log.read_key_state(&marker.key, WritePosition(u64::MAX));
    let value = state.to_record().and_then(|record| serde_json::from_slice::<serde_json::Value>(&record.value).ok());
    value.is_some_and(|value| value["is_complete"] == true)
}

/// Returns `entry` as a reader of `log` must see it.
pub(super) fn mask_entry(log: &[LogEntry], entry: &LogEntry) -> LogEntry {
    match is_erased(log, entry) {
        true => LogEntry { operation: Operation::Delete, value: Default::default(), ..entry.clone() },
        false => entry.clone(),
    }
}

/// Returns whether a reader may get `entries` for `log`.
pub(super) fn is_masked_log(log: &[LogEntry], entries: &[LogEntry]) -> bool {
    let is_listed = |key: &RecordKey| {
        get_owning_collection(key) != ORIGIN_COLLECTION && !UNLISTED_COLLECTIONS.contains(&&*key.collection)
    };
    let listed = log.iter().filter(|entry| is_listed(&entry.key));
    listed.map(|entry| mask_entry(log, entry)).eq(entries.iter().cloned())
}

#[derive(Default)]
pub(crate) struct ErasureMonitor {
    /// The device and time of each write to an erasable record or its attachments. All writes of an upload have its start time.
    pub issued_at: BTreeMap<WriteId, (usize, Duration)>,
    /// The record of each descriptor, placeholder, progress record and chunk.
    pub owning_records: BTreeMap<RecordKey, RecordKey>,
    /// The devices in which a fault has damaged both copies of rows. They may have forgotten what they knew.
    pub damaged_devices: BTreeSet<usize>,
    /// The keys for which any branch has a marker.
    erased_keys: BTreeSet<RecordKey>,
    /// The writes that the operator has ordered, with the key that each erases.
    pub marker_writes: BTreeMap<WriteId, RecordKey>,
    /// When the operator ordered each of those.
    pub ordered_at: BTreeMap<WriteId, Duration>,
    /// The branch in which the operator ordered each of those.
    pub ordering_branches: BTreeMap<WriteId, BranchId>,
    /// When any server first served each of those.
    served_at: BTreeMap<WriteId, Duration>,
}

impl ErasureMonitor {
    pub(super) fn get_owning_record<'a>(&'a self, key: &'a RecordKey) -> &'a RecordKey {
        self.owning_records.get(key).unwrap_or(key)
    }

    /// Checks the last entry of `log`. Returns whether an erasure explains that it differs from what was issued.
    pub(super) fn check_last_entry(
        &mut self,
        environment: &mut Environment,
        log: &[LogEntry],
        is_salvaged: bool,
    ) -> bool {
        let Some(entry) = log.last() else { return false };
        let record = self.get_owning_record(&entry.key).clone();
        let is_erased_in_other_branch = is_salvaged && entry.value.is_empty() && self.erased_keys.contains(&record);
        if self.marker_writes.contains_key(&entry.write_id) {
            environment.record_situation(Situation::ErasureLogged);
            self.erased_keys.insert(entry.key.clone());
            self.served_at.entry(entry.write_id).or_insert(environment.now);
            let description = format_args!("the erasure {:?} is logged without effect", entry.write_id);
            environment.require(Check::ErasedForGood, entry.outcome.is_effective(), description);
        } else if is_erasable(&entry.key)
            && log.iter().any(|marker| self.marker_writes.get(&marker.write_id) == Some(&record))
        {
            let erased_at = self.find_erasure_time(log, &record);
            let is_older = self
                .issued_at
                .get(&entry.write_id)
                .is_some_and(|(device, time)| !self.damaged_devices.contains(device) && Some(*time) < erased_at);
            let is_filtered = entry.value.is_empty() && !entry.outcome.is_effective();
            let description =
                format_args!("{:?} is older than the erasure of {}, but follows it", entry.write_id, record.id);
            // A cancellation, or a salvaged part that its branch has erased, names no record and has no value.
            let is_empty_part = entry.key.collection == CHUNK_COLLECTION && entry.operation == Operation::Delete;
            environment.require(Check::ErasedForGood, is_filtered || is_empty_part || !is_older, description);
            if entry.outcome.is_effective() && entry.operation == Operation::Put && entry.key == record {
                environment.record_situation(Situation::ErasedRecordRecreated);
            }
            return is_filtered || is_erased_in_other_branch;
        }
        entry.key.collection == ERASURE_COLLECTION || is_erased_in_other_branch
    }

    /// Requires that the last entry of `log`, which a server has generated to erase a part of an attachment, deletes only
    /// values that were issued before an erasure of their record, or that are `is_erasable`.
    pub(super) fn check_attachment_erasure(
        &self,
        environment: &mut Environment,
        log: &[LogEntry],
        is_erasable: impl Fn(&LogEntry) -> bool,
    ) {
        let Some((deletion, earlier)) = log.split_last() else { return };
        let record = self.get_owning_record(&deletion.key);
        let is_ordered =
            deletion.operation == Operation::Delete && self.marker_writes.values().any(|key| key == record);
        let description = format_args!("no erasure explains the server's {deletion:?}");
        environment.require(Check::ErasedForGood, is_ordered, description);
        let mut values = earlier.iter().filter(|entry| entry.key == deletion.key && !entry.value.is_empty());
        let later = values
            .find(|entry| deletion.outcome.is_effective() && !self.may_precede_erasure(entry) && !is_erasable(entry));
        let description = format_args!("{later:?} follows each erasure of {}, but is erased", record.id);
        environment.require(Check::ErasedForGood, later.is_none(), description);
    }

    /// Requires that each single entry which `marker` erases in `log` was issued before an erasure of its record or
    /// `is_erasable`, and that the current value does not derive from it.
    pub(super) fn check_erased_positions(
        &self,
        environment: &mut Environment,
        log: &[LogEntry],
        marker: &LogEntry,
        is_erasable: impl Fn(&LogEntry) -> bool,
    ) {
        for entry in list_erased_positions(marker).into_iter().map(|position| &log[position.0 as usize - 1]) {
            let description =
                format_args!("{:?} follows each erasure of {}, but is erased", entry.write_id, entry.key.id);
            environment.require(
                Check::ErasedForGood,
                self.may_precede_erasure(entry) || is_erasable(entry),
                description,
            );
            let is_replaced = log[entry.position.0 as usize..].iter().any(|later| {
                (&later.key, later.outcome.is_effective()) == (&entry.key, true)
                    && matches!(later.operation, Operation::Put | Operation::Delete)
            });
            let description = format_args!("the value of {} derives from the erased {entry:?}", entry.key.id);
            environment.require(Check::ErasedForGood, is_replaced || !entry.outcome.is_effective(), description);
        }
    }

    /// Returns false if `entry` was issued after every erasure of its record in any branch.
    fn may_precede_erasure(&self, entry: &LogEntry) -> bool {
        let record = self.get_owning_record(&entry.key);
        let erasures = self.served_at.iter().filter(|(id, _)| self.marker_writes[id] == *record);
        self.issued_at.get(&entry.write_id).map(|&(_, time)| time) < erasures.map(|(_, &time)| time).max()
    }

    /// Yields the erasures of the record of `entry` that were ordered after it was issued, and that no server has served.
    pub(super) fn iter_later_unserved_erasures(&self, entry: &LogEntry) -> impl Iterator<Item = WriteId> {
        let issued_at = self.issued_at.get(&entry.write_id);
        let later = self.ordered_at.iter().filter(move |(id, ordered_at)| {
            self.marker_writes[id] == *self.get_owning_record(&entry.key)
                && !self.served_at.contains_key(id)
                && issued_at.is_some_and(|(_, time)| time < ordered_at)
        });
        later.map(|(&id, _)| id)
    }

    /// Returns false if a write that `is_own` to `log` has created the record of `entry` again after an erasure, and no
    /// erasure follows `entry` in time.
    pub(super) fn may_be_erased(&self, log: &[LogEntry], entry: &LogEntry, is_own: impl Fn(WriteId) -> bool) -> bool {
        let record = self.get_owning_record(&entry.key);
        let earlier_markers = iter_markers(&log[..entry.position.0 as usize]).filter(|(key, _)| *key == record);
        let Some((_, marker)) = earlier_markers.last() else { return true };
        let mut later = log[marker.position.0 as usize..].iter().filter(|other| other.key == *record);
        let creation = later.find(|other| other.outcome.is_effective() && other.operation == Operation::Put);
        self.may_precede_erasure(entry) || creation.is_some_and(|creation| !is_own(creation.write_id))
    }

    /// Returns when the last erasure of `key` in `log`, or a salvaged marker that stands for it (rule E7), was first served.
    fn find_erasure_time(&self, log: &[LogEntry], key: &RecordKey) -> Option<Duration> {
        let (_, last) = iter_markers(log).filter(|(erased, _)| *erased == key).last()?;
        let write_ids = log.iter().filter(|entry| entry.position >= last.position).map(|entry| entry.write_id);
        write_ids.filter(|id| self.marker_writes.get(id) == Some(key)).map(|id| self.served_at[&id]).min()
    }

    /// Returns whether a salvage may omit the change of `key` from a batch or from a marker (rules E4 and E7):
    /// `log` must have a marker of `key` other than `write_id`, or a value that may follow the marker `write_id`.
    /// [`Self::find_unerased_value`] then requires the erasure of the earlier values.
    pub(super) fn may_omit_change(&self, log: &[LogEntry], write_id: WriteId, key: &RecordKey) -> bool {
        let is_other_marker =
            |entry: &LogEntry| entry.write_id != write_id && self.marker_writes.get(&entry.write_id) == Some(key);
        let may_follow_marker = |entry: &LogEntry| {
            let issued_at = self.issued_at.get(&entry.write_id);
            entry.key == *key
                && (!entry.value.is_empty() || issued_at.is_some() && entry.outcome.is_effective())
                && self.marker_writes.contains_key(&write_id)
                && issued_at.is_none_or(|(_, time)| Some(time) >= self.served_at.get(&write_id))
        };
        key.collection == ERASABLE_COLLECTION
            && log.iter().any(|entry| is_other_marker(entry) || may_follow_marker(entry))
    }

    /// Returns a value of `log` that the salvaged marker `write_id` must erase also if it has omitted its deletion, and
    /// that is not erased. `precedes_marker` tells whether a write precedes the marker in its first branch.
    ///
    /// That is every such write, and every write that was issued before the marker was served, up to the first `put` that
    /// may have created the record again.
    pub(super) fn find_unerased_value<'a>(
        &self,
        log: &'a [LogEntry],
        write_id: WriteId,
        precedes_marker: impl Fn(WriteId) -> bool,
    ) -> Option<&'a LogEntry> {
        let (key, marker_index) =
            (&self.marker_writes[&write_id], log.iter().position(|entry| entry.write_id == write_id)?);
        let mut may_be_created_again = self.marker_writes.iter().any(|(&id, erased)| id != write_id && erased == key);
        log[..marker_index].iter().filter(|entry| entry.key == *key && !entry.value.is_empty()).find(|entry| {
            let is_older =
                self.issued_at.get(&entry.write_id).is_some_and(|(_, time)| Some(time) < self.served_at.get(&write_id));
            let is_covered = precedes_marker(entry.write_id) || is_older && !may_be_created_again;
            may_be_created_again |= !is_covered && entry.operation == Operation::Put;
            is_covered && !is_erased(log, entry)
        })
    }

    /// Requires that the `stored` entries of a server have no value whose erasure they call complete.
    pub(super) fn check_completions(&self, environment: &mut Environment, stored: &[LogEntry]) {
        for (key, marker) in iter_markers(stored) {
            let has_value = |entry: &LogEntry| entry.key == *key && !entry.value.is_empty();
            let is_false =
                stored[..marker.position.0 as usize].iter().any(has_value) && is_marked_complete(stored, marker);
            let description = format_args!("the erasure of {} is marked complete, but a value is stored", key.id);
            environment.require(Check::ErasedForGood, !is_false, description);
            // A descriptor or placeholder with a later value keeps its history, which names only erased chunks.
            let (earlier, later) = stored.split_at(marker.position.0 as usize);
            let is_reused = |entry: &LogEntry| {
                entry.key.collection != CHUNK_COLLECTION
                    && later.iter().any(|other| other.key == entry.key && !other.value.is_empty())
            };
            let is_missed = |entry: &&LogEntry| {
                self.owning_records.get(&entry.key) == Some(key)
                    && !entry.value.is_empty()
                    && !is_erased(stored, entry)
                    && !is_reused(entry)
            };
            let missed = earlier.iter().find(is_missed).filter(|_| is_marked_complete(stored, marker));
            let description = format_args!("the erasure of {} is marked complete, but omits {missed:?}", key.id);
            environment.require(Check::ErasedForGood, missed.is_none(), description);
        }
    }
}

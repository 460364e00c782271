//! Erased values never return, and an erasure changes nothing else. These checks use keys, and none of the digests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId, WritePosition};
use pallas_model::erasure::ErasureIndex;
use pallas_model::record::LogReader;
use pallas_server_core::annotation::is_generated_by_salvage;
use pallas_wire::attachment::create_descriptor_prefix;
use pallas_wire::collection::{
    CHUNK_COLLECTION, ERASURE_COLLECTION, ORIGIN_COLLECTION, UNLISTED_COLLECTIONS, get_owning_collection,
};
use pallas_wire::erasure::ErasureMarker;

use super::uploads::{IssuedUpload, is_erasable_upload_key};
use crate::environment::{Environment, Situation};
use crate::violation::Check;

/// The operator erases records of this collection only.
pub(crate) const ERASABLE_COLLECTION: &str = "patients";

/// Yields each marker of `log` with the key that it erases.
pub(crate) fn iter_markers(log: &[LogEntry]) -> impl Iterator<Item = (&RecordKey, &LogEntry)> {
    let is_marker = |entry: &LogEntry| entry.key.collection == ERASURE_COLLECTION && entry.operation == Operation::Put;
    log.windows(2)
        .filter(move |pair| is_marker(&pair[1]) && pair[0].write_id == pair[1].write_id)
        .map(|pair| (&pair[0].key, &pair[1]))
}

pub(crate) fn is_erased(log: &[LogEntry], entry: &LogEntry) -> bool {
    if is_erasable_upload_key(&entry.key) {
        return ErasureIndex::from_iter(log).is_erased(&entry.key, entry.position);
    }
    entry.key.collection == ERASABLE_COLLECTION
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
    /// The device and time of each write to an erasable record.
    pub issued_at: BTreeMap<WriteId, (usize, Duration)>,
    /// The devices in which a fault has damaged both copies of rows. They may have forgotten what they knew.
    pub damaged_devices: BTreeSet<usize>,
    /// The keys for which any branch has a marker.
    erased_keys: BTreeSet<RecordKey>,
    /// The writes that the operator has ordered, with the key that each erases.
    pub marker_writes: BTreeMap<WriteId, RecordKey>,
    /// When the operator ordered each of those.
    pub ordered_at: BTreeMap<WriteId, Duration>,
    /// When any server first served each of those.
    served_at: BTreeMap<WriteId, Duration>,
}

impl ErasureMonitor {
    /// Checks the last entry of `log`. Returns whether an erasure explains that it differs from what was issued.
    pub(super) fn check_last_entry(
        &mut self,
        environment: &mut Environment,
        log: &[LogEntry],
        is_salvaged: bool,
    ) -> bool {
        let Some(entry) = log.last() else { return false };
        let is_erased_in_other_branch = is_salvaged && entry.value.is_empty() && self.erased_keys.contains(&entry.key);
        if self.marker_writes.contains_key(&entry.write_id) {
            environment.record_situation(Situation::ErasureLogged);
            self.erased_keys.insert(entry.key.clone());
            self.served_at.entry(entry.write_id).or_insert(environment.now);
            let description = format_args!("the erasure {:?} is logged without effect", entry.write_id);
            environment.require(Check::ErasedForGood, entry.outcome.is_effective(), description);
        } else if entry.key.collection == ERASABLE_COLLECTION
            && log.iter().any(|marker| self.marker_writes.get(&marker.write_id) == Some(&entry.key))
        {
            let erased_at = self.find_erasure_time(log, &entry.key);
            let is_older = self
                .issued_at
                .get(&entry.write_id)
                .is_some_and(|(device, time)| !self.damaged_devices.contains(device) && Some(*time) < erased_at);
            let is_filtered = entry.value.is_empty() && !entry.outcome.is_effective();
            let description =
                format_args!("{:?} is older than the erasure of {}, but follows it", entry.write_id, entry.key.id);
            environment.require(Check::ErasedForGood, is_filtered || !is_older, description);
            if entry.outcome.is_effective() && entry.operation == Operation::Put {
                environment.record_situation(Situation::ErasedRecordRecreated);
            }
            return is_filtered || is_erased_in_other_branch;
        }
        entry.key.collection == ERASURE_COLLECTION || is_erased_in_other_branch
    }

    /// Requires that the last entry of `log`, which has a value of `upload`, follows no erasure that `upload` precedes.
    pub(super) fn check_upload_entry(&self, environment: &mut Environment, log: &[LogEntry], upload: &IssuedUpload) {
        let key = upload.attachment.key.create_record_key();
        let is_older =
            !self.damaged_devices.contains(&upload.device) && Some(upload.time) < self.find_erasure_time(log, &key);
        let description = format_args!(
            "upload {} is older than the erasure of {}, but follows it",
            upload.attachment.upload_id, key.id
        );
        environment.require(Check::ErasedForGood, !is_older, description);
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
        // The id of a chunk does not name its record.
        let is_attached = |key: &RecordKey| {
            is_erasable_upload_key(&entry.key)
                && (entry.key.collection == CHUNK_COLLECTION
                    || entry.key.id.starts_with(&create_descriptor_prefix(&key.collection, &key.id)))
        };
        let is_erased = |key: &RecordKey| *key == entry.key || is_attached(key);
        let erasures = self.served_at.iter().filter(|(id, _)| is_erased(&self.marker_writes[id]));
        self.issued_at.get(&entry.write_id).map(|&(_, time)| time) < erasures.map(|(_, &time)| time).max()
    }

    /// Yields the erasures of the record of `entry` that were ordered after it was issued, and that no server has served.
    pub(super) fn iter_later_unserved_erasures(&self, entry: &LogEntry) -> impl Iterator<Item = WriteId> {
        let issued_at = self.issued_at.get(&entry.write_id);
        let later = self.ordered_at.iter().filter(move |(id, ordered_at)| {
            self.marker_writes[id] == entry.key
                && !self.served_at.contains_key(id)
                && issued_at.is_some_and(|(_, time)| time < ordered_at)
        });
        later.map(|(&id, _)| id)
    }

    /// Returns false if a write that `is_own` to `log` has created the record of `entry` again after an erasure, and no
    /// erasure follows `entry` in time.
    pub(super) fn may_be_erased(&self, log: &[LogEntry], entry: &LogEntry, is_own: impl Fn(WriteId) -> bool) -> bool {
        let earlier_markers = iter_markers(&log[..entry.position.0 as usize]).filter(|(key, _)| **key == entry.key);
        let Some((_, marker)) = earlier_markers.last() else { return true };
        let mut later = log[marker.position.0 as usize..].iter().filter(|other| other.key == entry.key);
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
        }
    }
}

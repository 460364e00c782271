//! The erased keys of one log. It depends only on the markers, so it applies to any copy of an entry (rule E2).

use std::collections::BTreeMap;
use std::sync::Arc;

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId, WritePosition};
use pallas_wire::attachment::find_descriptor_prefix;
use pallas_wire::erasure::{BranchPosition, ErasureMarker, hash_key};
use pallas_wire::ids::{BranchId, is_same_branch};

/// The write that logged a marker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Erasure {
    /// It is 0 if the marker erases no entry of this log, and only rejects the writes that precede its `origins`.
    pub position: WritePosition,
    pub write_id: WriteId,
    pub time_ms: i64,
    origins: Vec<BranchPosition>,
    /// The markers with which other branches erased the same record independently.
    equivalents: Vec<BranchPosition>,
}

impl Erasure {
    /// Returns whether an author knew of the erasure who wrote at `time_ms`, knowing of the markers of a log up to
    /// `end`. That log equals this one up to `shared_position`.
    pub fn is_known(&self, end: BranchPosition, shared_position: WritePosition, time_ms: i64) -> bool {
        let is_included =
            |marker: &BranchPosition| is_same_branch(marker.branch, end.branch) && marker.position <= end.position;
        let is_missed = |marker: &BranchPosition| is_same_branch(marker.branch, end.branch) && !is_included(marker);
        // Another branch may have erased the record more than once.
        if self.equivalents.iter().any(is_missed) {
            return false;
        } else if self.position.0 == 0 {
            return !self.origins.iter().any(is_missed);
        }
        self.position <= end.position.min(shared_position)
            || self.origins.iter().any(is_included)
            || time_ms > self.time_ms && self.equivalents.iter().any(is_included)
    }
}

/// A clone takes constant time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ErasureIndex {
    /// The newest erasure of each key, by its digest.
    erasures: Arc<BTreeMap<u64, Arc<Erasure>>>,
    /// The position of each entry that is erased alone, with that of its marker.
    erased_entries: Arc<BTreeMap<WritePosition, WritePosition>>,
    /// The [`ErasureMarker::owner_digests`] of all markers.
    owner_digests: Arc<BTreeMap<u64, u64>>,
    /// The branches of the [`ErasureMarker::origins`] of all markers, by the position there.
    origin_branches: Arc<BTreeMap<WritePosition, Vec<BranchId>>>,
}

impl ErasureIndex {
    pub fn is_empty(&self) -> bool {
        self.erasures.is_empty() && self.erased_entries.is_empty()
    }

    /// Returns the position of the newest marker, or 0.
    pub fn find_last_position(&self) -> WritePosition {
        let positions = self.erasures.values().map(|erasure| erasure.position);
        positions.chain(self.erased_entries.values().copied()).max().unwrap_or_default()
    }

    /// Returns whether the marker at `origin` of another branch is in this log.
    pub fn contains_origin(&self, origin: BranchPosition) -> bool {
        self.origin_branches
            .get(&origin.position)
            .into_iter()
            .flatten()
            .any(|&branch| is_same_branch(branch, origin.branch))
    }

    /// Makes `marker` the newest of each of its keys.
    pub fn insert_marker(&mut self, marker: &ErasureMarker, position: WritePosition, write_id: WriteId, time_ms: i64) {
        for &erased_position in &marker.erased_positions {
            Arc::make_mut(&mut self.erased_entries).insert(erased_position, position);
        }
        for &origin in &marker.origins {
            if !self.contains_origin(origin) {
                Arc::make_mut(&mut self.origin_branches).entry(origin.position).or_default().push(origin.branch);
            }
        }
        let origins = marker.origins.clone();
        let erasure = Arc::new(Erasure { position, write_id, time_ms, origins, equivalents: Vec::new() });
        let parse_digest = |digest: &String| u64::from_str_radix(digest, 16).ok();
        for (prefix, owner) in &marker.owner_digests {
            Arc::make_mut(&mut self.owner_digests).extend(parse_digest(prefix).zip(parse_digest(owner)));
        }
        let erasures = Arc::make_mut(&mut self.erasures);
        erasures.extend(marker.key_digests.iter().filter_map(parse_digest).map(|digest| (digest, erasure.clone())));
        for digest in marker.retained_digests.iter().filter_map(parse_digest) {
            erasures
                .entry(digest)
                .and_modify(|own| Arc::make_mut(own).equivalents.extend(&marker.origins))
                .or_insert_with(|| Arc::new(Erasure { position: WritePosition(0), ..Erasure::clone(&erasure) }));
        }
    }

    /// Adds the markers among `entries`, which continue the log in commit order.
    pub fn add_entries<'a>(&mut self, entries: impl IntoIterator<Item = &'a LogEntry>) {
        for entry in entries.into_iter().filter(|entry| entry.outcome.is_effective()) {
            if let Some(marker) = ErasureMarker::parse(&entry.key, entry.operation, &entry.value) {
                self.insert_marker(&marker, entry.position, entry.write_id, entry.time_ms);
            }
        }
    }

    pub fn find_erasure(&self, key: &RecordKey) -> Option<&Erasure> {
        if self.is_empty() { None } else { self.erasures.get(&hash_key(key)).map(Arc::as_ref) }
    }

    /// Returns the newest erasure of the record that the descriptor or placeholder `key` belongs to.
    pub fn find_owner_erasure(&self, key: &RecordKey) -> Option<&Erasure> {
        self.erasures.get(self.owner_digests.get(&hash_key(&find_descriptor_prefix(key)?))?).map(Arc::as_ref)
    }

    /// Returns whether the entry of `key` at `position` is erased, or the state with that version.
    pub fn is_erased(&self, key: &RecordKey, position: WritePosition) -> bool {
        self.is_erased_by(key, position, WritePosition(u64::MAX))
    }

    /// As [`Self::is_erased`], but false if the newest marker of `key` follows `last_position`.
    pub fn is_erased_by(&self, key: &RecordKey, position: WritePosition, last_position: WritePosition) -> bool {
        self.find_erasure(key).is_some_and(|erasure| position < erasure.position && erasure.position <= last_position)
            || self.erased_entries.get(&position).is_some_and(|&marker_position| marker_position <= last_position)
    }

    /// Returns whether the entry at `position` is erased although earlier or later entries of its key may not be.
    pub fn is_erased_alone(&self, position: WritePosition) -> bool {
        self.erased_entries.contains_key(&position)
    }

    /// Returns the `erasure` of a record as it applies to an author who last read `version`. One that has retained the record
    /// applies in full if that version is erased.
    pub fn resolve_erasure(&self, erasure: &Erasure, version: Option<WritePosition>) -> Erasure {
        let marker_position =
            version.and_then(|version| self.erased_entries.get(&version)).filter(|_| erasure.position.0 == 0);
        Erasure { position: marker_position.copied().unwrap_or(erasure.position), ..erasure.clone() }
    }

    pub fn has_entries_erased_alone(&self) -> bool {
        !self.erased_entries.is_empty()
    }

    /// Returns `entry` as readers see it, whether or not its segment has been rewritten.
    pub fn mask_entry(&self, entry: LogEntry) -> LogEntry {
        if self.is_erased(&entry.key, entry.position) { remove_value(entry) } else { entry }
    }
}

impl<'a> FromIterator<&'a LogEntry> for ErasureIndex {
    fn from_iter<Entries: IntoIterator<Item = &'a LogEntry>>(entries: Entries) -> Self {
        let mut index = Self::default();
        index.add_entries(entries);
        index
    }
}

/// An erased entry becomes a `delete`, so the log keeps every position and write id.
pub fn remove_value(entry: LogEntry) -> LogEntry {
    LogEntry { operation: Operation::Delete, value: Default::default(), ..entry }
}

//! One cached record, and the overlay of the device's own writes on it (rule W4).

use std::collections::BTreeMap;

use bytes::Bytes;
use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_model::record::{OperationConflict, apply_operations, are_records_equal};
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::query::Record;
use pallas_wire::write::{Change, Receipt, Write};
use serde::{Deserialize, Serialize};

use super::first_reads::MarkPositions;
use crate::RecordView;
use crate::client::PendingEdits;

/// A precondition on a version that has left [`ReadMarks::overlaid_versions`] disregards no saved write.
const MAX_OVERLAID_VERSIONS: usize = 16;

/// Stands for a version that the app has seen, but whose number is unknown. No version is lower, and unlike version 0 it
/// makes a write conflict with a removal.
pub const LOWEST_VERSION: WritePosition = WritePosition(1);

/// The prefix of the log from which the server computed an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub position: WritePosition,
    /// The prefix holds exactly those of this store's writes whose outbox index is below this one.
    pub outbox_end_index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CachedState {
    #[default]
    Unknown,
    Missing,
    Present {
        value: Bytes,
        version: Option<WritePosition>,
    },
}

impl From<Option<Record>> for CachedState {
    fn from(record: Option<Record>) -> Self {
        record.map_or(Self::Missing, |record| Self::Present { value: record.value, version: Some(record.version) })
    }
}

impl CachedState {
    pub fn value(&self) -> Option<&Bytes> {
        if let Self::Present { value, .. } = self { Some(value) } else { None }
    }

    pub fn version(&self) -> Option<WritePosition> {
        if let Self::Present { version, .. } = self { *version } else { None }
    }
}

/// What the app has seen of a record. A subscription's update is not a read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadMarks {
    /// The version that the app last read or put, or 0. Its width is fixed, so that a read does not grow the row.
    #[serde(with = "FixedWidthPosition")]
    pub version: WritePosition,
    /// The versions that the app has read with the device's own later writes on top, oldest first. It has 0 only if the
    /// latest read showed the record without a version.
    pub overlaid_versions: Vec<WritePosition>,
    /// The position at which the latest read showed the record deleted, or 0. It supersedes the app's puts up to there.
    pub deleted_position: WritePosition,
    /// Whether the record is in [`LostMarks`](super::lost_marks::LostMarks).
    #[serde(skip)]
    pub may_be_incomplete: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "WritePosition")]
struct FixedWidthPosition(#[serde(with = "postcard::fixint::le")] u64);

impl ReadMarks {
    pub fn is_empty(&self) -> bool {
        self.version.0 == 0 && self.overlaid_versions.is_empty() && self.deleted_position.0 == 0
    }

    /// Returns whether the app may last have seen a version of the record that these marks do not name.
    pub fn lacks_version(&self) -> bool {
        self.may_be_incomplete && self.version.0 == 0 && self.deleted_position.0 == 0
    }

    pub fn record_read(&mut self, &ShownVersion { version, is_overlaid, deleted_position, .. }: &ShownVersion) {
        (self.version, self.deleted_position) = (version, deleted_position);
        self.overlaid_versions.retain(|version| version.0 > 0);
        if is_overlaid && !self.overlaid_versions.contains(&version) {
            self.overlaid_versions.push(version);
        }
        self.overlaid_versions.drain(..self.overlaid_versions.len().saturating_sub(MAX_OVERLAID_VERSIONS));
    }
}

/// What one answer shows of a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShownVersion {
    pub key: RecordKey,
    version: WritePosition,
    is_overlaid: bool,
    /// The answer has values of a saved version, and shows none.
    pub(super) omits_version: bool,
    deleted_position: WritePosition,
    /// The marks before the answer, if they name no version or a higher one, and could therefore hide a conflict.
    pub(super) outdated_marks: Option<MarkPositions>,
}

/// What the overlay has done to an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OverlayEffects {
    pub has_pending_writes: bool,
    /// A pending `put` or `delete` has made the saved state irrelevant.
    pub is_replaced: bool,
    /// The oldest version that the author of a pending patch had seen, of those patches that may be rejected.
    patched_version: Option<WritePosition>,
    /// Such a patch hides a member of a record of which its author had read no version.
    hides_unread_member: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheEntry {
    pub key: RecordKey,
    pub state: CachedState,
    /// For an unknown state, the position is the oldest that a state may have without being outdated.
    pub snapshot: Snapshot,
    pub marks: ReadMarks,
    /// One bit for the slot of each subscription that holds the record.
    pub subscription_mask: u64,
    /// The position of the newest saved own edit that the value includes, and that its version does not name.
    pub edit_position: Option<WritePosition>,
    /// The record is missing because of a deletion, rather than never written.
    pub is_deleted: bool,
    #[serde(skip)]
    pub overlay: OverlayEffects,
    /// Set if a provisional read has found writes of peers.
    #[serde(skip)]
    pub pending_edits: Option<Box<PendingEdits>>,
}

/// The part of one outbox entry that changes one record.
#[derive(Clone, Debug)]
pub struct RecordWrite {
    outbox_index: u64,
    pub receipt: Option<Receipt>,
    /// The position of the last entry before the write, if that is saved.
    preceding_position: Option<WritePosition>,
    /// Whether the write has several changes, of which any may reject all.
    is_batch: bool,
    /// Whether the log may lack some changes although the write took effect. The receipt then says nothing of this record.
    may_be_partial: bool,
    /// Each change with its position, if the write is saved.
    changes: Vec<(Change, Option<WritePosition>)>,
}

impl RecordWrite {
    /// `changes` are those of one record, each with its offset among the `change_count` of the write.
    pub fn new(
        outbox_index: u64,
        receipt: Option<Receipt>,
        change_count: usize,
        may_be_partial: bool,
        changes: Vec<(usize, Change)>,
    ) -> Self {
        let find_position = |later_count: usize| {
            receipt.map(|receipt| WritePosition(receipt.position.0.saturating_sub(later_count as u64)))
        };
        let changes = changes.into_iter().map(|(offset, change)| (change, find_position(change_count - 1 - offset)));
        let (preceding_position, is_batch) = (find_position(change_count), change_count > 1);
        let may_be_partial =
            may_be_partial && is_batch && receipt.is_some_and(|receipt| receipt.outcome.is_effective());
        Self { outbox_index, receipt, preceding_position, is_batch, may_be_partial, changes: changes.collect() }
    }

    /// Yields nothing for a write that is known to have had no effect.
    pub fn list_changes(&self) -> impl Iterator<Item = &Change> {
        self.changes
            .iter()
            .map(|(change, _)| change)
            .filter(|_| self.receipt.is_none_or(|receipt| receipt.outcome.is_effective()))
    }

    /// Returns whether the write has a `put` or `delete`, whatever its outcome.
    pub fn has_replacement(&self) -> bool {
        self.changes.iter().any(|(change, _)| matches!(change.operation, Operation::Put | Operation::Delete))
    }

    pub fn has_taken_effect(&self) -> bool {
        self.receipt.is_some_and(|receipt| receipt.outcome.is_effective())
    }

    /// Returns whether the overlay of this write has the same result on every state.
    pub fn replaces_any_state(&self) -> bool {
        match self.receipt {
            Some(_) => self.has_replaced_record(),
            None => self.list_changes().all(|change| {
                matches!(change.operation, Operation::Put | Operation::Delete) && change.if_version.is_none()
            }),
        }
    }

    pub fn has_replaced_record(&self) -> bool {
        self.find_replacement_position().is_some()
    }

    /// Returns the position of the last `put` or `delete`, if the write is saved and took effect.
    pub fn find_replacement_position(&self) -> Option<WritePosition> {
        self.receipt.filter(|receipt| receipt.outcome.is_effective() && !self.may_be_partial)?;
        self.changes.iter().rfind(|(change, _)| matches!(change.operation, Operation::Put | Operation::Delete))?.1
    }
}

/// Splits the write at `outbox_index` by record.
pub fn split_write(
    outbox_index: u64,
    write: &Write,
    receipt: Option<Receipt>,
    may_be_partial: bool,
) -> BTreeMap<RecordKey, RecordWrite> {
    let mut parts = BTreeMap::<RecordKey, Vec<_>>::new();
    for (offset, change) in write.changes.iter().enumerate() {
        parts.entry(change.key.clone()).or_default().push((offset, change.clone()));
    }
    let create_part = |changes| RecordWrite::new(outbox_index, receipt, write.changes.len(), may_be_partial, changes);
    parts.into_iter().map(|(key, changes)| (key, create_part(changes))).collect()
}

impl CacheEntry {
    pub fn new(key: RecordKey, state: CachedState, snapshot: Snapshot) -> Self {
        Self { key, state, snapshot, ..Self::default() }
    }

    pub fn get_value_size(&self) -> usize {
        self.state.value().map_or(0, Bytes::len)
    }

    /// Returns whether the entry says nothing about its record.
    pub fn is_empty(&self) -> bool {
        self.state == CachedState::Unknown && self.snapshot.position.0 == 0 && self.marks.is_empty()
    }

    /// Returns whether a row with `stored` gives the same answers as one with this entry, if at an older position.
    pub fn has_state_of(&self, stored: &Self) -> bool {
        (&self.state, self.subscription_mask) == (&stored.state, stored.subscription_mask)
            && (self.snapshot == stored.snapshot || self.state.version().is_some())
    }

    /// Takes the state of `other` unless it is older.
    pub fn adopt_newer_state(&mut self, other: &Self) {
        if other.snapshot.position >= self.snapshot.position {
            self.adopt_state(other);
        }
    }

    pub fn adopt_state(&mut self, other: &Self) {
        // A server also omits the descriptor of an attachment while its record is deleted.
        let has_existed = (other.is_deleted || self.state.version().is_some() || self.marks.version.0 > 0)
            && self.key.collection != ATTACHMENT_COLLECTION;
        self.is_deleted = other.state == CachedState::Missing && (self.is_deleted || has_existed);
        (self.state, self.snapshot, self.edit_position) = (other.state.clone(), other.snapshot, other.edit_position);
    }

    /// Drops the value, and keeps only how new it was.
    pub fn forget_state(&mut self) {
        self.snapshot.position = std::mem::take(&mut self.state).version().unwrap_or(self.snapshot.position);
        self.is_deleted = false;
    }

    /// A pending patch can hide another device's edit. If it is then rejected, no conflict lists that edit, so a later
    /// write must not count as having seen it.
    fn get_shown_version(&self) -> Option<WritePosition> {
        let version = self.state.version()?;
        if self.overlay.hides_unread_member {
            return (version > LOWEST_VERSION).then_some(LOWEST_VERSION);
        }
        Some(version.min(self.overlay.patched_version.unwrap_or(version))).filter(|version| version.0 > 0)
    }

    /// Returns what an answer with this entry shows, unless `marks` already say so.
    pub fn find_shown_version(&self, marks: &ReadMarks) -> Option<ShownVersion> {
        // A read that finds no record supersedes the lost marks, whether or not the device knows of a deletion.
        let is_deleted = self.is_deleted || (marks.may_be_incomplete && self.state == CachedState::Missing);
        let version = self.get_shown_version().unwrap_or_default();
        let is_outdating = version.0 > 0 && (version < marks.version || marks.version.0 == 0 && !marks.lacks_version());
        let shown = ShownVersion {
            key: self.key.clone(),
            version,
            outdated_marks: is_outdating.then_some((marks.version, marks.deleted_position)),
            is_overlaid: (self.overlay.has_pending_writes || self.edit_position.is_some())
                && self.state.value().is_some(),
            omits_version: self.overlay.hides_unread_member && self.state.version() == Some(LOWEST_VERSION),
            deleted_position: if is_deleted { self.snapshot.position } else { WritePosition(0) },
        };
        let mut updated_marks = marks.clone();
        updated_marks.record_read(&shown);
        (updated_marks != *marks || shown.omits_version && !marks.may_be_incomplete).then_some(shown)
    }

    /// Returns the outbox index from which [`Self::overlay_writes`] needs the record's writes.
    pub fn get_first_needed_index(&self) -> u64 {
        if self.state == CachedState::Unknown { 0 } else { self.snapshot.outbox_end_index }
    }

    /// Applies those of the ascending `writes` that the entry lacks, unless they conflict or are bound to.
    pub fn overlay_writes(&mut self, writes: &[RecordWrite]) {
        // A forgotten state can be rebuilt from a `put` that is not older.
        let is_new_enough = |write: &&RecordWrite| write.find_replacement_position() >= Some(self.snapshot.position);
        if self.state == CachedState::Unknown
            && let Some(write) = writes.iter().find(is_new_enough)
        {
            self.snapshot.outbox_end_index = self.snapshot.outbox_end_index.min(write.outbox_index);
        }
        self.apply_valid_writes(
            &writes[writes.partition_point(|write| write.outbox_index < self.snapshot.outbox_end_index)..],
        );
    }

    /// Applies all `writes` in one pass over the value. If that fails, it bisects them to skip those that conflict.
    fn apply_valid_writes(&mut self, writes: &[RecordWrite]) {
        let Some(last) = writes.last() else { return };
        match self.clone().apply_writes(writes) {
            Ok(entry) => *self = entry,
            Err(_) if writes.len() == 1 => {
                // An edit that took effect proves that another device has created or changed the record. A partial
                // write leaves the state unknown too.
                if last.has_taken_effect() {
                    (self.state, self.is_deleted) = (CachedState::Unknown, false);
                }
            }
            Err(_) => writes.chunks(writes.len().div_ceil(2)).for_each(|half| self.apply_valid_writes(half)),
        }
        self.snapshot.outbox_end_index = last.outbox_index + 1;
    }

    fn apply_writes(mut self, writes: &[RecordWrite]) -> Result<Self, OperationConflict> {
        let (mut edits, mut has_unread_patch) = (Vec::new(), false);
        for write in writes {
            if write.may_be_partial {
                return Err(OperationConflict::MissingRecord);
            }
            let is_effective = match write.receipt {
                Some(receipt) => receipt.outcome.is_effective(),
                None => write.list_changes().all(|change| self.may_meet_precondition(change)),
            };
            let replacement_position = write.find_replacement_position();
            for (change, position) in
                write.changes.iter().filter(|(_, position)| is_effective && *position >= replacement_position)
            {
                self.overlay.has_pending_writes = position.is_none();
                match (change.operation, &self.state) {
                    (Operation::Put | Operation::Delete, _) => {
                        edits.clear();
                        has_unread_patch = false;
                        self.replace_state(change, *position);
                    }
                    (_, CachedState::Unknown) => {}
                    (_, CachedState::Missing) => return Err(OperationConflict::MissingRecord),
                    (_, CachedState::Present { .. }) => {
                        edits.push((change.operation, &change.value));
                        position.inspect(|&position| self.record_saved_edit(write, position));
                        let may_be_rejected = position.is_none() && (write.is_batch || change.if_version.is_some());
                        if may_be_rejected && change.operation == Operation::Patch {
                            let read_version = change.read_version.filter(|version| version.0 > 0);
                            let seen_version = change.if_version.or(read_version);
                            has_unread_patch |= seen_version.is_none();
                            let versions = [self.overlay.patched_version, seen_version];
                            self.overlay.patched_version = versions.into_iter().flatten().min();
                        }
                    }
                }
            }
        }
        if let CachedState::Present { value, .. } = &mut self.state {
            let edited = apply_operations(Some(value), edits)?.unwrap_or_default();
            self.overlay.hides_unread_member |= has_unread_patch && !has_all_members(&edited, value);
            *value = edited;
        }
        Ok(self)
    }

    /// The edit at `position` leaves the version as it is if another device may have written before its `write`.
    fn record_saved_edit(&mut self, write: &RecordWrite, position: WritePosition) {
        let is_next = self.edit_position.is_none()
            && write.preceding_position <= Some(self.snapshot.position)
            && self.snapshot.position < position;
        match &mut self.state {
            CachedState::Present { version, .. } if is_next => {
                (*version, self.snapshot.position) = (Some(position), position)
            }
            _ => self.edit_position = self.edit_position.max(Some(position)),
        }
    }

    fn replace_state(&mut self, change: &Change, position: Option<WritePosition>) {
        self.state = match change.operation {
            Operation::Delete => CachedState::Missing,
            _ => CachedState::Present {
                value: change.value.clone(),
                version: position.or(self.find_base_version(change)),
            },
        };
        self.is_deleted = change.operation == Operation::Delete;
        self.snapshot.position = position.unwrap_or(self.snapshot.position);
        let is_pending = position.is_none();
        self.overlay = OverlayEffects { has_pending_writes: is_pending, is_replaced: is_pending, ..Default::default() };
        self.edit_position = None;
    }

    /// Returns the version to show under the pending `put`. Its value lacks the writes that its author had not seen.
    fn find_base_version(&self, put: &Change) -> Option<WritePosition> {
        let Some(seen_version) = put.if_version.or(put.read_version) else { return self.state.version() };
        // Without a read, a `put` misses nothing only if it equals the record.
        let is_unread = put.if_version.is_none() && seen_version.0 == 0;
        let version = match &self.state {
            CachedState::Unknown => Some(seen_version),
            CachedState::Present { value, version } if is_unread && are_records_equal(value, &put.value) => *version,
            _ => self.state.version().min(Some(seen_version)),
        };
        version.filter(|version| version.0 > 0)
    }

    /// The app may know a newer version than the cache, from a receipt or the change feed. Only the server knows
    /// whether the versions after one that [`Change::follows_own_writes`] are all the device's own.
    fn may_meet_precondition(&self, change: &Change) -> bool {
        let Some(expected) = change.if_version else { return true };
        match self.state {
            _ if change.follows_own_writes() => true,
            CachedState::Unknown => true,
            CachedState::Missing if expected.0 == 0 => true,
            // The earlier writes were saved before `change` was submitted, and have lost their receipts. Another device
            // may have deleted the record in between.
            CachedState::Present { version: None, .. } if expected.0 == 0 => true,
            _ => self.state.version() == Some(expected) || expected > self.snapshot.position,
        }
    }

    pub fn into_view(self) -> Option<RecordView> {
        let version = self.get_shown_version();
        let CachedState::Present { value, .. } = self.state else { return None };
        let (peer_changes, concurrent_edits) =
            self.pending_edits.map(|edits| edits.describe_edits()).unwrap_or_default();
        let has_pending_writes =
            self.overlay.has_pending_writes || peer_changes.iter().any(|change| change.write_count > 0);
        let (id, edit_position) = (self.key.id, self.edit_position);
        Some(RecordView { id, value, version, edit_position, has_pending_writes, peer_changes, concurrent_edits })
    }
}

/// Returns whether `record` has each member of `original`, at any depth, with the same value.
fn has_all_members(record: &Bytes, original: &Bytes) -> bool {
    let merged = apply_operations(Some(record), [(Operation::Patch, original)]);
    merged.is_ok_and(|merged| merged.is_some_and(|merged| are_records_equal(&merged, record)))
}

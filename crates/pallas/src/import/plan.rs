//! What an import does to each record. An attachment is written only if its record is that of the files.

use std::collections::{HashMap, HashSet};

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::attachment::{Attachment, get_progress_id};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION, is_reserved_collection};
use pallas_wire::write::Change;
use xxhash_rust::xxh3::xxh3_64;

use super::{Row, hash_key};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Create,
    /// The site already has the row.
    Unchanged,
    /// Appends the later writes of the record's own history.
    Extend,
    Replace,
    /// Sets the row's members, and keeps the others.
    Update,
    /// The site's record differs, and stays as it is.
    Keep,
    /// The history lacks the writes that it builds on, and is skipped.
    Incomplete,
    /// Neither the files nor the site have all chunks of the attachment.
    MissingChunks,
    Erased,
}

impl Action {
    pub fn is_write(self) -> bool {
        matches!(self, Self::Create | Self::Extend | Self::Replace | Self::Update)
    }

    pub fn is_refusal(self) -> bool {
        !self.is_write() && self != Self::Unchanged
    }
}

struct RecordPlan {
    action: Action,
    /// The number of the next rows that the site already has.
    skipped_count: usize,
    /// Whether `skipped_count` also counts the rows that are not from a history.
    is_resumed: bool,
    /// The action takes the site's writes up to this position into account.
    known_position: WritePosition,
    /// The hash of the value that was last selected for writing.
    written_hash: Option<u64>,
}

#[derive(Default)]
pub struct Plan {
    /// By the hash of the key.
    records: HashMap<u128, RecordPlan>,
    /// Maps an upload to its descriptor, and a descriptor to its record.
    owners: HashMap<u128, u128>,
    /// The attachments whose files have no progress record, until one is written, by the hash of their first chunk's key.
    attachments: HashMap<u128, Attachment>,
    /// Maps a record to its keys in `attachments`.
    first_chunks: HashMap<u128, Vec<u128>>,
    /// The first write of each progress record of a history, by the hash of its key, until it is in a chunk.
    progress_rows: HashMap<u128, Row>,
    /// Maps a record to the keys in `progress_rows` of its attachments.
    uploads: HashMap<u128, Vec<u128>>,
    /// The keys in `progress_rows` whose records have been read.
    due_uploads: Vec<u128>,
    /// The descriptors that are written although a device has edited their record since an interrupted run.
    pub(super) resumed_descriptors: HashSet<u128>,
    pub(super) updates_columns: bool,
}

pub fn parse_descriptor(change: &Change) -> Option<Attachment> {
    (change.key.collection == ATTACHMENT_COLLECTION).then(|| serde_json::from_slice(&change.value).ok())?
}

/// Returns the hash of the progress key of the upload that `chunk_key` belongs to.
pub(super) fn hash_upload(chunk_key: &RecordKey) -> u128 {
    hash_key(&RecordKey { collection: chunk_key.collection.clone(), id: get_progress_id(chunk_key).into() })
}

impl Plan {
    pub(super) fn add_record(&mut self, key_hash: u128, action: Action, skipped_count: usize, position: WritePosition) {
        self.records.insert(
            key_hash,
            RecordPlan { action, skipped_count, is_resumed: false, known_position: position, written_hash: None },
        );
    }

    /// Continues a record after the `committed_count` rows that an earlier run has written.
    pub(super) fn resume_record(&mut self, key_hash: u128, committed_count: usize) {
        if let Some(record) = self.records.get_mut(&key_hash) {
            (record.action, record.skipped_count, record.is_resumed) = (Action::Extend, committed_count, true);
        }
    }

    /// Returns the key of the attachment's record.
    pub(super) fn add_attachment(&mut self, descriptor: &Row, attachment: Attachment) -> RecordKey {
        let (descriptor_hash, owner_key) = (hash_key(&descriptor.change.key), attachment.key.create_record_key());
        self.owners.insert(hash_key(&attachment.create_progress_key()), descriptor_hash);
        self.owners.insert(descriptor_hash, hash_key(&owner_key));
        if descriptor.origin.is_none() {
            self.require_progress_record(attachment);
        }
        owner_key
    }

    /// `row` is a write of a history to a progress record.
    pub(super) fn add_progress_row(&mut self, row: &Row) {
        let create_copy = || Row { origin: row.origin.clone(), ..Row::new(row.change.clone()) };
        self.progress_rows.entry(hash_key(&row.change.key)).or_insert_with(create_copy);
    }

    /// Has a progress record of `attachment` committed with its record: that of a history, or else a new one.
    pub(super) fn require_progress_record(&mut self, attachment: Attachment) {
        let [owner_hash, upload_hash, chunk_hash] =
            [attachment.key.create_record_key(), attachment.create_progress_key(), attachment.create_chunk_key(0)]
                .map(|key| hash_key(&key));
        if self.progress_rows.contains_key(&upload_hash) {
            self.uploads.entry(owner_hash).or_default().push(upload_hash);
        } else if self.attachments.insert(chunk_hash, attachment).is_none() {
            self.first_chunks.entry(owner_hash).or_default().push(chunk_hash);
        }
    }

    /// Returns the later rows of a history that `chunk` must include: the first progress record of each new attachment
    /// of the records so far. It shows a resumed run that the attachment came with its record.
    pub(super) fn take_early_progress_rows(&mut self, chunk: &[Row]) -> Vec<Row> {
        for key_hash in chunk.iter().map(|row| hash_key(&row.change.key)) {
            self.progress_rows.remove(&key_hash);
            self.due_uploads.extend(self.uploads.remove(&key_hash).into_iter().flatten());
        }
        if !chunk.iter().any(|row| self.get_action(&row.change.key).is_write()) {
            return Vec::new();
        }
        let mut rows = Vec::from_iter(self.due_uploads.drain(..).filter_map(|hash| self.progress_rows.remove(&hash)));
        rows.retain(|row| self.get_action(&row.change.key) == Action::Create);
        rows
    }

    /// Returns the progress records of the new uploads whose record or first chunk has `key`, each only once.
    pub(super) fn take_progress_changes(&mut self, key: &RecordKey) -> Vec<Change> {
        let key_hash = hash_key(key);
        let chunk_hashes = self.first_chunks.remove(&key_hash).into_iter().flatten().chain([key_hash]);
        let attachments = Vec::from_iter(chunk_hashes.filter_map(|hash| self.attachments.remove(&hash)));
        let uploads =
            attachments.iter().filter(|upload| self.get_action(&upload.create_chunk_key(0)) == Action::Create);
        uploads.map(|upload| upload.create_change(upload.create_progress_key())).collect()
    }

    pub(super) fn find_owner(&self, key_hash: u128) -> Option<u128> {
        self.owners.get(&key_hash).copied()
    }

    pub(super) fn get_action(&self, key: &RecordKey) -> Action {
        // A file that has changed since the comparison may have a new key.
        let action = self.records.get(&hash_key(key)).map_or(Action::Keep, |record| record.action);
        let start_hash = match &*key.collection {
            CHUNK_COLLECTION => hash_upload(key),
            ATTACHMENT_COLLECTION => hash_key(key),
            _ => return action,
        };
        let get_owner = |hash: &u128| self.owners.get(hash).filter(|_| !self.resumed_descriptors.contains(hash));
        let owner_hashes = std::iter::successors(get_owner(&start_hash), |hash| get_owner(hash)).take(2);
        let mut owners = owner_hashes.filter_map(|hash| self.records.get(hash));
        owners.find(|owner| action.is_write() && owner.action.is_refusal()).map_or(action, |owner| owner.action)
    }

    /// Keeps the record under `key` if its current `version` is a write that a device made during the import.
    pub(super) fn check_version(&mut self, key: &RecordKey, version: WritePosition) {
        if let Some(record) = self.records.get_mut(&hash_key(key)).filter(|record| version > record.known_position) {
            record.action = Action::Keep;
        }
    }

    /// Notes that the import's own writes to a record end at or before `position`.
    pub(super) fn record_commit(&mut self, key_hash: u128, position: WritePosition) {
        self.records.entry(key_hash).and_modify(|record| record.known_position = position);
    }

    /// Returns the action for the next `row` of its record.
    pub(super) fn select_row(&mut self, Row { change, origin, .. }: &Row) -> Action {
        let action = self.get_action(&change.key);
        let Some(record) = self.records.get_mut(&hash_key(&change.key)).filter(|_| action.is_write()) else {
            return action;
        };
        let value_hash = origin.is_none().then(|| xxh3_64(&change.value));
        let previous_hash = std::mem::replace(&mut record.written_hash, value_hash);
        if origin.is_none() && previous_hash == value_hash {
            return Action::Unchanged;
        }
        if record.skipped_count > 0 {
            record.skipped_count -= usize::from(origin.is_some() || record.is_resumed);
            return Action::Unchanged;
        }
        // An earlier row has created the record.
        if self.updates_columns
            && previous_hash.and(value_hash).is_some()
            && !is_reserved_collection(&change.key.collection)
        {
            return Action::Update;
        }
        action
    }
}

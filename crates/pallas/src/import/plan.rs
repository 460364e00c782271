//! What an import does to each record. An attachment is written only if its record is that of the files.

use std::collections::HashMap;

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
    /// By the hash of the key of their first chunk.
    attachments: HashMap<u128, Attachment>,
    pub(super) updates_columns: bool,
}

pub fn parse_descriptor(change: &Change) -> Option<Attachment> {
    (change.key.collection == ATTACHMENT_COLLECTION).then(|| serde_json::from_slice(&change.value).ok())?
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
    pub(super) fn add_attachment(&mut self, descriptor_key: &RecordKey, attachment: Attachment) -> RecordKey {
        self.owners.insert(hash_key(&attachment.create_progress_key()), hash_key(descriptor_key));
        let owner_key = attachment.key.create_record_key();
        self.attachments.insert(hash_key(&attachment.create_chunk_key(0)), attachment);
        self.owners.insert(hash_key(descriptor_key), hash_key(&owner_key));
        owner_key
    }

    /// Returns the progress record of the upload whose first chunk has `key`.
    pub(super) fn create_progress_change(&self, key: &RecordKey) -> Option<Change> {
        let attachment = (key.collection == CHUNK_COLLECTION).then(|| self.attachments.get(&hash_key(key)))??;
        Some(attachment.create_change(attachment.create_progress_key()))
    }

    pub(super) fn find_owner(&self, key_hash: u128) -> Option<u128> {
        self.owners.get(&key_hash).copied()
    }

    pub(super) fn get_action(&self, key: &RecordKey) -> Action {
        // A file that has changed since the comparison may have a new key.
        let action = self.records.get(&hash_key(key)).map_or(Action::Keep, |record| record.action);
        let start_hash = match &*key.collection {
            CHUNK_COLLECTION => {
                hash_key(&RecordKey { collection: key.collection.clone(), id: get_progress_id(key).into() })
            }
            ATTACHMENT_COLLECTION => hash_key(key),
            _ => return action,
        };
        let owner_hashes = std::iter::successors(self.owners.get(&start_hash), |hash| self.owners.get(hash)).take(2);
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

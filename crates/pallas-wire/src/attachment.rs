//! How an attachment is stored: a run of immutable chunks and a descriptor, all ordinary records.

use pallas_codec::entry::{Operation, RecordKey};
use pallas_codec::hash::Hash;
use serde::{Deserialize, Serialize};

use crate::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION, PLACEHOLDER_COLLECTION};
use crate::write::Change;

pub const ATTACHMENT_CHUNK_BYTES: usize = 256 << 10;
pub const MAX_ATTACHMENT_BYTES: usize = 1 << 30;
/// The limit on an attachment's name and on its content type.
pub const MAX_NAME_BYTES: usize = 255;

/// Names an attachment. Its record need not exist, but it counts as deleted while that record is deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentKey {
    pub collection: String,
    pub id: String,
    pub name: String,
}

/// The descriptor of one version of an attachment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    #[serde(flatten)]
    pub key: AttachmentKey,
    pub content_type: String,
    pub size: usize,
    /// Random for each version.
    pub upload_id: String,
}

impl AttachmentKey {
    pub fn new(collection: &str, id: &str, name: &str) -> Self {
        Self { collection: collection.into(), id: id.into(), name: name.into() }
    }

    pub fn create_record_key(&self) -> RecordKey {
        RecordKey { collection: self.collection.clone(), id: self.id.clone() }
    }

    pub fn create_descriptor_key(&self) -> RecordKey {
        RecordKey {
            collection: ATTACHMENT_COLLECTION.into(),
            id: create_descriptor_prefix(&self.collection, &self.id) + &self.name,
        }
    }

    pub fn create_placeholder_key(&self) -> RecordKey {
        RecordKey { collection: PLACEHOLDER_COLLECTION.into(), ..self.create_descriptor_key() }
    }

    /// Returns the key under which an upload records its progress. The ids of its chunks add a slash and a number.
    pub fn create_progress_key(&self, upload_id: &str) -> RecordKey {
        RecordKey { collection: CHUNK_COLLECTION.into(), id: format!("{}\0{upload_id}", self.collection) }
    }
}

impl Attachment {
    /// Returns `None` unless `value` is that of a descriptor, a placeholder or a progress record under `key`.
    pub fn parse(key: &RecordKey, value: &[u8]) -> Option<Self> {
        (matches!(&*key.collection, ATTACHMENT_COLLECTION | PLACEHOLDER_COLLECTION) || is_progress_key(key))
            .then(|| serde_json::from_slice(value).ok())?
    }

    pub fn create_change(&self, key: RecordKey) -> Change {
        Change::new(key, Operation::Put, serde_json::to_vec(self).expect("a descriptor has only strings and integers"))
    }

    pub fn create_progress_key(&self) -> RecordKey {
        self.key.create_progress_key(&self.upload_id)
    }

    /// Turns a background upload into the copy that carriers deliver, and that back into the original (rule P8).
    pub fn reverse_upload_id(&self) -> Self {
        Self { upload_id: self.upload_id.chars().rev().collect(), ..self.clone() }
    }

    pub fn create_chunk_key(&self, offset: usize) -> RecordKey {
        let mut key = self.create_progress_key();
        key.id += &format!("/{}", offset / ATTACHMENT_CHUNK_BYTES);
        key
    }
}

/// The record's id is hashed, because with the collection and a name it could exceed the limit on ids.
pub fn create_descriptor_prefix(collection: &str, id: &str) -> String {
    format!("{collection}\0{}/", &Hash::compute(id.as_bytes()).to_string()[..32])
}

/// For a descriptor or a placeholder, returns the descriptor's key up to the end of [`create_descriptor_prefix`].
pub fn find_descriptor_prefix(key: &RecordKey) -> Option<RecordKey> {
    let start =
        key.id.find('\0').filter(|_| matches!(&*key.collection, ATTACHMENT_COLLECTION | PLACEHOLDER_COLLECTION))?;
    let id = key.id[..=start + key.id[start..].find('/')?].into();
    Some(RecordKey { collection: ATTACHMENT_COLLECTION.into(), id })
}

pub fn is_progress_key(key: &RecordKey) -> bool {
    key.collection == CHUNK_COLLECTION && get_progress_id(key) == key.id
}

/// Returns the id of the progress record of the upload that `chunk_key` belongs to.
pub fn get_progress_id(chunk_key: &RecordKey) -> &str {
    chunk_key
        .id
        .rsplit_once('/')
        .filter(|(progress_id, _)| progress_id.contains('\0'))
        .map_or(&chunk_key.id, |(progress_id, _)| progress_id)
}

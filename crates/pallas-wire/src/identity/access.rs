//! The collections that a device may read and write.

use std::collections::BTreeSet;

use pallas_codec::entry::RecordKey;
use serde::{Deserialize, Serialize};

use crate::attachment::is_progress_key;
use crate::collection::{
    ERASURE_COLLECTION, INDEX_COLLECTION, RESOLVED_CONFLICT_COLLECTION, SCHEMA_COLLECTION, get_owning_collection,
};

/// The hexadecimal digits of 128 random bits.
const UPLOAD_ID_LENGTH: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Collections {
    #[default]
    All,
    Only(BTreeSet<String>),
}

impl Collections {
    pub fn contains(&self, collection: &str) -> bool {
        match self {
            Self::All => true,
            Self::Only(names) => names.contains(collection),
        }
    }

    fn is_subset(&self, other: &Self) -> bool {
        match self {
            Self::All => *other == Self::All,
            Self::Only(names) => names.iter().all(|name| other.contains(name)),
        }
    }
}

/// The name `*` stands for every collection.
impl FromIterator<String> for Collections {
    fn from_iter<Names: IntoIterator<Item = String>>(names: Names) -> Self {
        let names = BTreeSet::from_iter(names);
        if names.contains("*") { Self::All } else { Self::Only(names) }
    }
}

impl std::fmt::Display for Collections {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::All => formatter.write_str("*"),
            Self::Only(names) => formatter.write_str(&Vec::from_iter(names.iter().cloned()).join(",")),
        }
    }
}

/// The permissions in a certificate. The default is unrestricted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub read: Collections,
    pub write: Collections,
}

impl Access {
    pub fn can_read(&self, collection: &str) -> bool {
        self.read.contains(collection)
    }

    pub fn can_write(&self, collection: &str) -> bool {
        self.write.contains(collection)
    }

    /// Placeholders (rule W3), index definitions, schemas and the markers of resolutions and erasures hold no record data,
    /// so every device may read them.
    pub fn can_read_key(&self, key: &RecordKey) -> bool {
        matches!(
            &*key.collection,
            "" | INDEX_COLLECTION | SCHEMA_COLLECTION | RESOLVED_CONFLICT_COLLECTION | ERASURE_COLLECTION
        ) || self.can_read(get_owning_collection(key))
    }

    /// Returns whether the role may read the one record under `key`. A writer may thus resume an upload, whose random id
    /// is in the key of its progress, but find no other.
    pub fn can_get_key(&self, key: &RecordKey) -> bool {
        let has_upload_id = key.id.split_once('\0').is_some_and(|(_, upload_id)| upload_id.len() == UPLOAD_ID_LENGTH);
        self.can_read_key(key) || is_progress_key(key) && has_upload_id && self.can_write_key(key)
    }

    pub fn can_write_key(&self, key: &RecordKey) -> bool {
        let can_write_any = self.write != Collections::Only(BTreeSet::new());
        if key.collection == RESOLVED_CONFLICT_COLLECTION {
            can_write_any
        } else {
            key.collection != ERASURE_COLLECTION && self.can_write(get_owning_collection(key))
        }
    }

    /// Returns whether `other` permits everything that this value permits.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.read.is_subset(&other.read) && self.write.is_subset(&other.write)
    }
}

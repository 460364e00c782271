//! The list by which an upgraded store claims its writes without a store tag (rule W7).

use pallas_codec::entry::RecordKey;
use serde::{Deserialize, Serialize};

use crate::bounded::deserialize_bounded;
use crate::collection::ORIGIN_COLLECTION;

/// The producers that a store had before 0.4.0, as its device reports them and the server logs them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UntaggedProducers {
    /// The first bytes of the last one.
    pub store_tag: [u8; 3],
    /// The first bytes of those before it, newest first and without a gap.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, { UntaggedProducers::MAX_COUNT }>")]
    pub earlier_tags: Vec<[u8; 3]>,
    /// Whether the oldest has made the store's first write.
    pub is_complete: bool,
}

impl UntaggedProducers {
    pub const MAX_COUNT: usize = 256;

    /// Returns whether the evaluator treats this list like a missing one.
    pub fn is_empty(&self) -> bool {
        self.earlier_tags.is_empty() && !self.is_complete
    }

    pub fn create_key(store_tag: [u8; 3], device: &str) -> RecordKey {
        RecordKey { collection: ORIGIN_COLLECTION.into(), id: format!("producers/{}/{device}", hex::encode(store_tag)) }
    }
}

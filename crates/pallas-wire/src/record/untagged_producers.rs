//! Which writes without a store tag belong to an upgraded store (rule W1).

use pallas_codec::entry::{RecordKey, WritePosition};
use serde::{Deserialize, Serialize};

use crate::bounded::deserialize_bounded;
use crate::collection::ORIGIN_COLLECTION;

/// Behind this many of a record's untagged producers, any further one counts as that of another store.
const MAX_TRACED_PRODUCERS: usize = 16;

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

    pub fn create_key(store_tag: [u8; 3], device: &str) -> RecordKey {
        RecordKey { collection: ORIGIN_COLLECTION.into(), id: format!("producers/{}/{device}", hex::encode(store_tag)) }
    }
}

/// What an upgraded store owns besides the writes of its last untagged producer.
#[derive(Default)]
pub(super) struct InheritedWrites {
    pub earlier_tags: Vec<[u8; 3]>,
    /// Up to this position, only the name identifies the store's writes.
    pub unlisted_position: WritePosition,
}

/// The newest write of each of the newest untagged producers of a value, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct UntaggedWrites(pub Vec<(WritePosition, [u8; 3])>);

impl UntaggedWrites {
    pub fn get_last_position(&self) -> WritePosition {
        self.0.first().map(|&(position, _)| position).unwrap_or_default()
    }

    pub fn has_foreign_write(&self, after: WritePosition, store_tag: [u8; 3], inherited: &InheritedWrites) -> bool {
        let writes = self.0.iter().take_while(|(position, _)| *position > after.max(inherited.unlisted_position));
        let is_own = |tag| tag == store_tag || inherited.earlier_tags.contains(&tag);
        writes.enumerate().any(|(index, &(_, tag))| index == MAX_TRACED_PRODUCERS || !is_own(tag))
    }

    /// Keeps only the newest of the writes up to `other_device_position`. Whoever has missed one of them has also missed
    /// a write of another name.
    pub fn merge_writes(mut self, other: &Self, other_device_position: WritePosition) -> Self {
        for &(position, tag) in &other.0 {
            match self.0.iter_mut().find(|write| write.1 == tag) {
                Some(write) => write.0 = write.0.max(position),
                None => self.0.push((position, tag)),
            }
        }
        self.0.sort_unstable_by(|left, right| right.cmp(left));
        let newer_count = self.0.partition_point(|(position, _)| *position > other_device_position);
        self.0.truncate(newer_count.clamp(1, MAX_TRACED_PRODUCERS + 1));
        self
    }
}

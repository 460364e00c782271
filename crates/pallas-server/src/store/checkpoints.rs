//! Cached results of replays, so that a read replays only the patches and increments since the last one.

use std::sync::Arc;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::versioned::Format;
use pallas_model::execution::EmptyRanges;
use pallas_model::record::KeyState;

use super::cache::SizedCache;

/// The encoding of the state in a stored snapshot. Raise the version when [`KeyState`] or the result of a replay changes.
/// Reads then ignore the older snapshots, and merges replace them.
pub(super) const STATE_FORMAT: Format = Format::new("record state", 3);

const CACHE_BYTES: u64 = 128 << 20;

/// The memory of a cached checkpoint besides its id and value.
const CHECKPOINT_OVERHEAD_BYTES: usize = 1000;

/// The state of a record after all entries up to `position`.
#[derive(Clone, Default)]
pub(super) struct Checkpoint {
    pub position: WritePosition,
    pub state: KeyState,
}

pub(super) fn get_value_size(state: &KeyState) -> usize {
    state.to_record().map_or(0, |record| record.value.len())
}

/// Valid for all views of one history, whatever its segments are.
pub(super) struct Checkpoints {
    states: SizedCache<RecordKey, Checkpoint>,
    pub empty_ranges: Arc<EmptyRanges>,
}

impl Default for Checkpoints {
    fn default() -> Self {
        Self { states: SizedCache::new(CACHE_BYTES), empty_ranges: Arc::default() }
    }
}

impl Checkpoints {
    /// Returns checkpoints that share the empty ranges of these, and none of their states.
    pub fn create_without_states(&self) -> Self {
        Self { empty_ranges: self.empty_ranges.clone(), ..Self::default() }
    }

    /// Returns the checkpoint of `key` unless it is after `as_of`, or else that of the empty log.
    pub fn find_checkpoint(&self, key: &RecordKey, as_of: WritePosition) -> Checkpoint {
        self.states.get(key).filter(|cached| cached.position <= as_of).unwrap_or_default()
    }

    pub fn insert_checkpoint(&self, key: &RecordKey, checkpoint: &Checkpoint) {
        // A read of an old state must not displace the checkpoint that reads of the current state depend on.
        if self.states.get(key).is_none_or(|cached| cached.position < checkpoint.position) {
            let size = CHECKPOINT_OVERHEAD_BYTES + key.id.len() + get_value_size(&checkpoint.state);
            self.states.insert(key.clone(), checkpoint.clone(), size as u64);
        }
    }
}

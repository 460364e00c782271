//! Cached results of replays, so that a read replays only the patches and increments since the last one.

use std::collections::HashSet;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::record::KeyState;
use parking_lot::Mutex;

use super::cache::SizedCache;

/// A replay of fewer entries costs about as much as any read, and is not cached.
const SHORT_REPLAY_LENGTH: usize = 3;

/// A replay of this many entries is cached apart, where the many short ones cannot evict it.
pub(super) const LONG_REPLAY_LENGTH: usize = 512;

const CACHE_BYTES: u64 = 64 << 20;

/// The memory of a cached checkpoint besides its id and value.
const CHECKPOINT_OVERHEAD_BYTES: usize = 300;

/// The state of a record after all entries up to `position`.
#[derive(Clone, Default)]
pub(super) struct Checkpoint {
    pub position: WritePosition,
    pub state: KeyState,
}

impl Checkpoint {
    pub fn get_value_size(&self) -> usize {
        self.state.to_record().map_or(0, |state| state.value.len())
    }
}

/// Valid for all views of one history, whatever its segments are.
pub(super) struct Checkpoints {
    short_replays: SizedCache<RecordKey, Checkpoint>,
    long_replays: SizedCache<RecordKey, Checkpoint>,
    /// The segments whose long replays were run ahead of reads.
    pub warmed_segments: Mutex<HashSet<Hash>>,
}

impl Default for Checkpoints {
    fn default() -> Self {
        Self {
            short_replays: SizedCache::new(CACHE_BYTES),
            long_replays: SizedCache::new(CACHE_BYTES),
            warmed_segments: Mutex::default(),
        }
    }
}

impl Checkpoints {
    /// Returns the newest checkpoint of `key` up to `as_of`, or else that of the empty log.
    pub fn find_newest(&self, key: &RecordKey, as_of: WritePosition) -> Checkpoint {
        let cached = [&self.short_replays, &self.long_replays].into_iter().filter_map(|cache| cache.get(key));
        cached.filter(|cached| cached.position <= as_of).max_by_key(|cached| cached.position).unwrap_or_default()
    }

    /// Caches `checkpoint` if its replay of `replay_length` entries was costly.
    pub fn record_replay(&self, key: &RecordKey, checkpoint: &Checkpoint, replay_length: usize) {
        let long_position = self.long_replays.get(key).map(|cached| cached.position);
        let cache = match replay_length {
            ..SHORT_REPLAY_LENGTH => return,
            // A read of an old state must not displace the checkpoint that reads of the current state depend on.
            LONG_REPLAY_LENGTH.. if long_position < Some(checkpoint.position) => &self.long_replays,
            _ => &self.short_replays,
        };
        let size = CHECKPOINT_OVERHEAD_BYTES + key.id.len() + checkpoint.get_value_size();
        cache.insert(key.clone(), checkpoint.clone(), size as u64);
    }
}

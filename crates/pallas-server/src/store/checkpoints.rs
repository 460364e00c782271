//! Cached results of replays, so that a read replays only the patches and increments since the last one.

use std::collections::HashMap;
use std::sync::Arc;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::versioned::Format;
use pallas_model::execution::EmptyRanges;
use pallas_model::record::KeyState;
use parking_lot::Mutex;

use super::cache::SizedCache;

/// The encoding of the state in a stored snapshot. Raise the version when [`KeyState`] or the result of a replay changes.
/// Reads then ignore the older snapshots, and merges replace them.
pub(super) const STATE_FORMAT: Format = Format::new("record state", 3);

const CACHE_BYTES: u64 = 128 << 20;

/// Enough for the bundles that can wait to be applied. Only writes that never enter the log leave pinned states behind.
const MAX_PINNED_BYTES: usize = 96 << 20;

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

fn measure_checkpoint(key: &RecordKey, checkpoint: &Checkpoint) -> usize {
    CHECKPOINT_OVERHEAD_BYTES + key.id.len() + get_value_size(&checkpoint.state)
}

/// The states that were read ahead for writes. A full cache would evict them before those are applied.
#[derive(Default)]
struct PinnedStates {
    by_key: HashMap<RecordKey, Checkpoint>,
    byte_count: usize,
}

impl PinnedStates {
    fn remove_state(&mut self, key: &RecordKey) {
        self.byte_count -= self.by_key.remove(key).map_or(0, |checkpoint| measure_checkpoint(key, &checkpoint));
    }
}

/// Valid for all views of one history, whatever its segments are.
pub(super) struct Checkpoints {
    states: SizedCache<RecordKey, Checkpoint>,
    pinned: Mutex<PinnedStates>,
    pub empty_ranges: Arc<EmptyRanges>,
}

impl Default for Checkpoints {
    fn default() -> Self {
        Self { states: SizedCache::new(CACHE_BYTES), pinned: Mutex::default(), empty_ranges: Arc::default() }
    }
}

impl Checkpoints {
    /// Returns checkpoints that share the empty ranges of these, and none of their states.
    pub fn create_without_states(&self) -> Self {
        Self { empty_ranges: self.empty_ranges.clone(), ..Self::default() }
    }

    /// Returns the checkpoint of `key` unless it is after `as_of`, or else that of the empty log.
    pub fn find_checkpoint(&self, key: &RecordKey, as_of: WritePosition) -> Checkpoint {
        let pinned = self.pinned.lock().by_key.get(key).cloned();
        let candidates = pinned.into_iter().chain(self.states.get(key)).filter(|cached| cached.position <= as_of);
        candidates.max_by_key(|cached| cached.position).unwrap_or_default()
    }

    /// Keeps `checkpoint` until [`Self::unpin_checkpoints`] names `key`.
    pub fn pin_checkpoint(&self, key: &RecordKey, checkpoint: Checkpoint) {
        let mut pinned = self.pinned.lock();
        pinned.remove_state(key);
        if pinned.byte_count >= MAX_PINNED_BYTES {
            *pinned = PinnedStates::default();
        }
        pinned.byte_count += measure_checkpoint(key, &checkpoint);
        pinned.by_key.insert(key.clone(), checkpoint);
    }

    pub fn unpin_checkpoints<'a>(&self, keys: impl Iterator<Item = &'a RecordKey>) {
        let mut pinned = self.pinned.lock();
        keys.for_each(|key| pinned.remove_state(key));
    }

    pub fn insert_checkpoint(&self, key: &RecordKey, checkpoint: &Checkpoint) {
        // A read of an old state must not displace the checkpoint that reads of the current state depend on.
        if self.states.get(key).is_none_or(|cached| cached.position < checkpoint.position) {
            self.states.insert(key.clone(), checkpoint.clone(), measure_checkpoint(key, checkpoint) as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pinned_checkpoint_outlasts_the_evictions_of_a_full_cache() {
        let checkpoints = Checkpoints::default();
        let checkpoint = Checkpoint { position: WritePosition(1), state: KeyState::default() };
        let create_key = |number: u64| RecordKey { collection: "patients".into(), id: number.to_string() };
        let full_count = CACHE_BYTES / CHECKPOINT_OVERHEAD_BYTES as u64;
        let keys = Vec::from_iter((full_count..full_count + 20_000).map(create_key));
        let count_found =
            || keys.iter().filter(|key| checkpoints.find_checkpoint(key, WritePosition(1)).position.0 == 1).count();
        (0..full_count).for_each(|number| checkpoints.insert_checkpoint(&create_key(number), &checkpoint));
        for key in &keys {
            checkpoints.insert_checkpoint(key, &checkpoint);
            checkpoints.pin_checkpoint(key, checkpoint.clone());
        }
        assert_eq!(count_found(), keys.len());

        checkpoints.unpin_checkpoints(keys.iter());

        assert_eq!(checkpoints.pinned.lock().byte_count, 0);
        assert!(count_found() < keys.len() / 2, "the cache alone has kept {} of {}", count_found(), keys.len());
    }
}

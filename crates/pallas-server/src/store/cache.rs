//! A concurrent cache that is bounded in bytes.

use std::hash::Hash;

use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// Only sizes the cache's internal tables.
const TYPICAL_VALUE_BYTES: u64 = 16 << 10;

#[derive(Clone)]
struct StoredSize;

impl<Key, Value> Weighter<Key, (Value, u64)> for StoredSize {
    fn weight(&self, _: &Key, (_, size): &(Value, u64)) -> u64 {
        *size
    }
}

pub(super) struct SizedCache<Key, Value>(Cache<Key, (Value, u64), StoredSize>);

impl<Key: Eq + Hash, Value: Clone> SizedCache<Key, Value> {
    pub fn new(capacity_bytes: u64) -> Self {
        Self(Cache::with_weighter((capacity_bytes / TYPICAL_VALUE_BYTES) as usize, capacity_bytes, StoredSize))
    }

    pub fn get(&self, key: &Key) -> Option<Value> {
        self.0.get(key).map(|(value, _)| value)
    }

    pub fn insert(&self, key: Key, value: Value, size_bytes: u64) {
        self.0.insert(key, (value, size_bytes));
    }

    pub fn clear(&self) {
        self.0.clear();
    }
}

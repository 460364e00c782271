//! What erasures need to read from the log (rules E1 and E2).

use std::collections::BTreeMap;

use itertools::Itertools;
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_wire::erasure::ErasureMarker;
use pallas_wire::query::ChangeFilter;
use pallas_wire::record::{CHUNK_COLLECTION, ERASURE_COLLECTION};

use super::block::Feed;
use super::error::Result;
use super::layer::Order;
use super::rows::take_rows_while;
use super::{RecordStore, View};

/// One marker in the log.
pub struct LoggedErasure {
    pub key: RecordKey,
    /// The position of the erasing write's last entry while the marker is incomplete, and a later one afterwards.
    pub version: WritePosition,
    pub marker: ErasureMarker,
}

impl RecordStore {
    /// Lists the keys of `collection` whose ids start with `prefix`, deleted records included.
    pub fn list_keys(&self, collection: &str, prefix: &str) -> Result<Vec<RecordKey>> {
        let start = RecordKey { collection: collection.into(), id: prefix.into() };
        self.read_view(|view| {
            take_rows_while(view.scan_collection_keys(start.clone()), |key| key.id.starts_with(prefix)).try_collect()
        })
    }

    /// Passes each entry of `key` through `convert`, oldest first.
    pub fn map_history<T>(&self, key: &RecordKey, convert: impl Fn(LogEntry) -> T) -> Result<Vec<T>> {
        self.read_view(|view| {
            view.scan_versions(key, WritePosition(1)..=view.get_position(), Order::OldestFirst)
                .map_ok(&convert)
                .try_collect()
        })
    }

    /// Returns the entries at the `count` positions after `after` that `filter` passes, without their values.
    pub fn read_entries(&self, filter: &ChangeFilter, after: WritePosition, count: u64) -> Result<Vec<LogEntry>> {
        self.read_view(|view| {
            let entries = take_rows_while(view.scan_changes(Feed::All, filter, after), |entry| {
                entry.position.0 <= after.0 + count
            });
            entries
                .filter_ok(|entry| filter.matches_key(&entry.key))
                .map_ok(|entry| LogEntry { value: Default::default(), ..entry })
                .try_collect()
        })
    }

    pub fn list_erasures(&self) -> Result<Vec<LoggedErasure>> {
        let mut erasures = Vec::new();
        for key in self.list_keys(ERASURE_COLLECTION, "")? {
            if let Some(state) = self.read_view(|view| view.read_state(&key))?
                && let Ok(marker) = serde_json::from_slice(&state.value)
            {
                erasures.push(LoggedErasure { key, version: state.version, marker });
            }
        }
        Ok(erasures)
    }

    /// Returns each key that an incomplete one of `erasures` deletes, with the position of its newest such deletion.
    pub fn find_erased_keys(&self, erasures: &[LoggedErasure]) -> Result<BTreeMap<RecordKey, WritePosition>> {
        let chunk_filter = ChangeFilter { collection: Some(CHUNK_COLLECTION.into()), ..ChangeFilter::default() };
        let mut deletions = Vec::new();
        for erasure in erasures.iter().filter(|erasure| !erasure.marker.is_complete) {
            let count = erasure.marker.key_digests.len() as u64;
            let after = WritePosition(erasure.version.0.saturating_sub(count + 1));
            for filter in [&ChangeFilter::default(), &chunk_filter] {
                deletions.extend(
                    self.read_entries(filter, after, count)?.into_iter().map(|entry| (entry.key, entry.position)),
                );
            }
        }
        Ok(deletions.into_iter().sorted().collect())
    }

    /// Drops the cached states of records, which may hold erased values.
    pub fn clear_checkpoints(&self) {
        let (_install, _writer) = (self.shared.install_lock.lock(), self.shared.writer_lock.lock());
        self.shared.publish_view(View { checkpoints: Default::default(), ..View::clone(&self.shared.get_view()) });
    }

    fn read_view<T>(&self, read: impl Fn(&View) -> Result<T>) -> Result<T> {
        self.shared.run_with_repair(|| read(&self.shared.get_view()))
    }
}

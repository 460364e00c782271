//! Snapshots of records with long chains of edits. They travel in the stripes, and bound the replay of every read.

use bytes::Bytes;
use pallas_codec::block::{MAX_BLOCK_RAW_SIZE, get_raw_size};
use pallas_codec::compression::compress;
use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_model::record::KeyState;
use pallas_wire::collection::CHUNK_COLLECTION;

use super::block::{EntryKey, replaces_record};
use super::checkpoints::{STATE_FORMAT, get_value_size};
use super::error::{Result, StoreError};
use super::external_value::may_have_external_value;
use super::stripe::Snapshot;
use super::view::View;

/// A record's last entry in a segment gets a snapshot if it ends a chain of this many entries, whose raw size is this
/// multiple of the record's size. The multiple keeps the snapshots small beside the stored entries.
const FINAL_CHAIN_LENGTH: usize = 32;
const FINAL_CHAIN_SIZE_FACTOR: usize = 32;

/// Any other entry gets one after this raw size and this multiple. Only reads of past states need these.
const INNER_CHAIN_BYTES: usize = if cfg!(test) { 16 << 10 } else { 1 << 20 };
const INNER_CHAIN_SIZE_FACTOR: usize = 256;

/// No snapshot is larger, and a block ends once its snapshots have this size. Its metadata may have four times as much.
pub(super) const MAX_SNAPSHOT_BYTES: usize = MAX_BLOCK_RAW_SIZE / 4;
/// A compressed snapshot may exceed its share of a chain by this much for each entry, which admission has reserved.
const PROVENANCE_BYTES_PER_ENTRY: usize = 16;

fn get_previous_position(position: WritePosition) -> WritePosition {
    WritePosition(position.0.saturating_sub(1))
}

/// Computes the snapshots of one new segment.
pub(super) struct SnapshotCollector<'a> {
    view: &'a View,
    /// The last position before the segment.
    preceding_position: WritePosition,
    /// The first entry, if the segment may have earlier ones of its key that the collector does not get.
    pub first_entry: Option<EntryKey>,
    chain: Chain,
}

/// The entries of the current key since its last snapshot, `put` or `delete`.
#[derive(Default)]
struct Chain {
    length: usize,
    raw_bytes: usize,
    /// The state before `unapplied_entries`. `None` is the state before the segment, which is read only if needed.
    state: Option<KeyState>,
    unapplied_entries: Vec<LogEntry>,
    unapplied_bytes: usize,
    /// Whether an entry could not be replayed. Reads report that; it must not stop a seal.
    is_inconsistent: bool,
}

impl<'a> SnapshotCollector<'a> {
    pub fn new(view: &'a View, first_position: WritePosition) -> Self {
        let preceding_position = get_previous_position(first_position);
        Self { view, preceding_position, first_entry: None, chain: Chain::default() }
    }

    /// Takes the next entry in order of key and position. `is_final` says that the segment has no later one of its key.
    pub fn add_entry(&mut self, entry: &LogEntry, is_final: bool) -> Result<Option<Snapshot>> {
        if entry.key.collection == CHUNK_COLLECTION {
            return Ok(None);
        }
        // Of the other external values, the builder has loaded all but the lost ones, which reads omit too.
        let (chain, has_value) = (&mut self.chain, !may_have_external_value(entry));
        if has_value && replaces_record(entry) {
            *chain = Chain { state: Some(KeyState::default()), ..Chain::default() };
        }
        chain.length += 1;
        chain.raw_bytes += get_raw_size(entry);
        chain.unapplied_bytes += get_raw_size(entry);
        let mut encoded_state = None;
        if !chain.is_inconsistent && (!is_final || chain.length >= FINAL_CHAIN_LENGTH) {
            chain.unapplied_entries.extend(has_value.then(|| entry.clone()));
            if is_final {
                encoded_state = self.apply_entries(entry, FINAL_CHAIN_SIZE_FACTOR)?;
            } else if chain.unapplied_bytes >= INNER_CHAIN_BYTES {
                encoded_state = self.apply_entries(entry, INNER_CHAIN_SIZE_FACTOR)?;
            }
        }
        if is_final {
            self.chain = Chain::default();
        }
        let (key, position) = (&entry.key, entry.position);
        encoded_state.take_if(|_| self.view.erasures.is_erased(key, position));
        Ok(encoded_state.map(|encoded_state| Snapshot { key: key.clone(), position, is_final, encoded_state }))
    }

    /// Replays the chain up to `last_entry`. Returns the encoded state if the chain has `size_factor` times its size.
    fn apply_entries(&mut self, last_entry: &LogEntry, size_factor: usize) -> Result<Option<Bytes>> {
        let chain = &mut self.chain;
        let first_entry = self.first_entry.as_ref().filter(|(key, _)| *key == last_entry.key);
        let as_of = first_entry.map_or(self.preceding_position, |&(_, position)| get_previous_position(position));
        let read_preceding_state = || self.view.read_key_state(&last_entry.key, as_of);
        let state = chain.state.take().map_or_else(read_preceding_state, Ok)?;
        chain.unapplied_bytes = 0;
        let state = match self.view.replay_entries(state, chain.unapplied_entries.drain(..).map(Ok)) {
            Err(StoreError::InconsistentLog { .. }) => {
                chain.is_inconsistent = true;
                return Ok(None);
            }
            result => chain.state.insert(result?),
        };
        if chain.length == 1 || chain.raw_bytes < size_factor * get_value_size(state) {
            return Ok(None);
        }
        // The state also names the authors of each edited or removed member, which can take far more than the value.
        let encoded_state = STATE_FORMAT.encode(state);
        let max_stored_bytes = chain.raw_bytes / FINAL_CHAIN_SIZE_FACTOR + chain.length * PROVENANCE_BYTES_PER_ENTRY;
        if encoded_state.len() > MAX_SNAPSHOT_BYTES
            || encoded_state.len() > max_stored_bytes && compress(&encoded_state).len() > max_stored_bytes
        {
            return Ok(None);
        }
        (chain.length, chain.raw_bytes) = (0, 0);
        Ok(Some(encoded_state.into()))
    }
}

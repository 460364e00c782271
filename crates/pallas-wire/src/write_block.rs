//! Writes in the columnar codec of segments, which makes a backlog half as large as zstd does.
//!
//! The codec stores log entries. Each change becomes one, and what remains of its write is compressed apart.

use std::mem::{replace, take};
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::block::{Dictionary, encode_rows, get_raw_size};
use pallas_codec::compression::BoundedCompressor;
use pallas_codec::entry::{LogEntry, Operation, Outcome, WriteId, WritePosition};
use pallas_codec::versioned::DecodeError;
use serde::{Deserialize, Serialize};

use crate::backlog::CompressedWrites;
use crate::envelope::Envelope;
use crate::write::Write;

/// A block ends with the write that reaches this raw size, or this count.
pub const MAX_BLOCK_RAW_BYTES: usize = 3 << 20;
pub const MAX_BLOCK_WRITE_COUNT: usize = 4_096;

/// Below this raw size, the columnar layout is slow and gains nothing.
pub(crate) const MIN_COLUMNAR_BYTES: usize = 64 << 10;

/// Moves the id, time, keys, operations and values of `write` to the end of `entries`, under the author `device`.
pub fn extract_entries(write: &mut Write, device: Arc<str>, entries: &mut Vec<LogEntry>) {
    if write.changes.is_empty() {
        return;
    }
    let write_id = replace(&mut write.id, WriteId { producer: Default::default(), sequence: 0 });
    let time_ms = take(&mut write.time_ms);
    for change in &mut write.changes {
        entries.push(LogEntry {
            position: WritePosition(entries.len() as u64 + 1),
            write_id,
            device: device.clone(),
            time_ms,
            key: take(&mut change.key),
            operation: replace(&mut change.operation, Operation::Put),
            value: take(&mut change.value),
            outcome: Outcome::Applied,
        });
    }
}

/// Reverses [`extract_entries`], and returns the author. Returns `None` if `entries` has too few.
pub fn restore_entries(write: &mut Write, entries: &mut impl Iterator<Item = LogEntry>) -> Option<Arc<str>> {
    let mut device = Arc::default();
    for change in &mut write.changes {
        let entry = entries.next()?;
        (write.id, write.time_ms, device) = (entry.write_id, entry.time_ms, entry.device);
        (change.key, change.operation, change.value) = (entry.key, entry.operation, entry.value);
    }
    Some(device)
}

/// Encodes the result of [`extract_entries`], and checks that the block decodes to it.
///
/// `dictionary` must be empty. It remembers the plans of the columns, which halves the time of the next block.
pub fn encode_entries(mut entries: Vec<LogEntry>, dictionary: &Dictionary) -> Bytes {
    entries.sort_by(|left, right| left.key.cmp(&right.key));
    (entries.iter().map(get_raw_size).sum::<usize>() >= MIN_COLUMNAR_BYTES)
        .then(|| dictionary.encode_block(&entries))
        .filter(|block| Dictionary::default().decode_block(block).is_ok_and(|decoded| decoded == entries))
        .unwrap_or_else(|| encode_rows(&entries))
        .into()
}

/// Reverses [`encode_entries`].
pub fn decode_entries(block: &[u8]) -> Result<Vec<LogEntry>, DecodeError> {
    let mut entries = Dictionary::default().decode_block(block)?;
    entries.sort_by_key(|entry| entry.position);
    Ok(entries)
}

/// Consecutive writes of an outbox, as a device uploads them in a long drain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteBlock {
    /// Their entries, without the name of the device.
    entries: Bytes,
    remainders: CompressedWrites,
}

/// The entries of a [`WriteBlock`] in both forms. A bundle of the same writes reuses `encoded`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecodedBlock {
    pub encoded: Bytes,
    pub entries: Vec<LogEntry>,
    /// The id of the first write, and the number of writes.
    pub first_id: WriteId,
    pub write_count: usize,
}

impl WriteBlock {
    /// Encodes as many of `envelopes` as usually fit into `max_bytes`, and returns their count. The result has at most
    /// about twice that size. This takes about half a millisecond for each write.
    pub fn encode(mut envelopes: Vec<Envelope>, max_bytes: u32) -> (Self, usize) {
        let mut size_limit = BoundedCompressor::new(2 * max_bytes as usize);
        let has_space = |envelope: &&Envelope| {
            let has_space = !size_limit.is_full();
            size_limit.push_bytes(&postcard::to_stdvec(envelope).expect("postcard supports envelopes"));
            has_space
        };
        envelopes.truncate(envelopes.iter().take_while(has_space).count());
        let mut entries = Vec::new();
        envelopes.iter_mut().for_each(|envelope| extract_entries(&mut envelope.write, Arc::default(), &mut entries));
        let remainders = CompressedWrites::encode(&envelopes);
        (Self { entries: encode_entries(entries, &Dictionary::default()), remainders }, envelopes.len())
    }

    pub fn size_bytes(&self) -> usize {
        self.entries.len() + self.remainders.0.len()
    }

    /// Returns `None` if the block is corrupt or empty.
    pub fn decode(self) -> Option<(Vec<Envelope>, DecodedBlock)> {
        let (mut envelopes, entries) = (self.remainders.decode()?, decode_entries(&self.entries).ok()?);
        let mut remaining = entries.iter().cloned();
        envelopes.iter_mut().try_for_each(|envelope| restore_entries(&mut envelope.write, &mut remaining).map(drop))?;
        let (first_id, write_count) = (envelopes.first()?.write.id, envelopes.len());
        let is_complete = remaining.next().is_none();
        is_complete.then_some((envelopes, DecodedBlock { encoded: self.entries, entries, first_id, write_count }))
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{ProducerId, RecordKey};

    use super::*;
    use crate::write::Change;

    /// Includes placeholders and atomic batches.
    fn create_envelope(sequence: u64) -> Envelope {
        let create_change = |offset: u64| {
            let key = RecordKey { collection: "stock".into(), id: (sequence * offset % 50).to_string() };
            let value = format!(r#"{{"count":{}}}"#, sequence.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            Change { read_version: Some(WritePosition(offset)), ..Change::new(key, Operation::Put, value) }
        };
        let (id, changes) = (WriteId { producer: ProducerId([1; 12]), sequence }, (0..sequence % 4).map(create_change));
        let write = Write { id, previous_producer_write: None, time_ms: sequence as i64, changes: changes.collect() };
        Envelope::new(Default::default(), write)
    }

    #[test]
    fn a_block_decodes_to_the_writes_that_fit_into_it() {
        let envelopes = Vec::from_iter((1..=1_000).map(create_envelope));
        for (max_bytes, expected_counts) in [(0, 1..=1), (2_000, 50..=500), (1 << 20, 1_000..=1_000)] {
            let (block, write_count) = WriteBlock::encode(envelopes.clone(), max_bytes);
            assert!(expected_counts.contains(&write_count), "{write_count} writes in {max_bytes} bytes");
            assert!(block.size_bytes() <= 3 * max_bytes as usize + 500);
            assert_eq!(block.decode().unwrap().0, envelopes[..write_count]);
        }
    }

    #[test]
    fn a_block_with_more_or_fewer_entries_than_changes_is_refused() {
        let [short, long] =
            [2, 3].map(|count| WriteBlock::encode((1..=count).map(create_envelope).collect(), 1 << 20).0);
        assert_eq!(WriteBlock { entries: long.entries.clone(), ..short.clone() }.decode(), None);
        assert_eq!(WriteBlock { entries: short.entries, ..long }.decode(), None);
    }
}

//! The encoding of records. Header, key and value have a checksum each, so that opening a log need not read values.

use pallas_device_core::storage::Table;

use super::checksum::{CHECKSUM_BYTES, append_block};
use crate::disk::SegmentId;

pub const HEADER_BYTES: usize = 15 + CHECKSUM_BYTES;

/// Lets a search for the next header skip most offsets without computing a checksum.
const MAX_COMMIT_NUMBER: u64 = 1 << 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    Put = 1,
    Delete = 2,
    /// Ends a transaction. Its key holds the [`SyncedCommits`] at the time of its write, and a digest of the rows.
    Commit = 3,
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub kind: RecordKind,
    pub key_length: u16,
    pub value_length: u32,
    pub commit_number: u64,
}

impl Header {
    /// Parses the first [`HEADER_BYTES`] of `block` without verifying the checksum.
    pub fn parse(block: &[u8]) -> Option<Self> {
        let kinds = [RecordKind::Put, RecordKind::Delete, RecordKind::Commit];
        Some(Self {
            kind: *kinds.get(usize::from(block[0].checked_sub(1)?))?,
            key_length: u16::from_le_bytes(*block[1..].first_chunk()?),
            value_length: u32::from_le_bytes(*block[3..].first_chunk()?),
            commit_number: u64::from_le_bytes(*block[7..].first_chunk()?),
        })
        .filter(|header| (1..MAX_COMMIT_NUMBER).contains(&header.commit_number))
    }

    pub fn record_bytes(&self) -> u64 {
        measure_record(self.key_length.into(), (self.kind == RecordKind::Put).then_some(self.value_length as usize))
    }
}

/// A record at its position in a segment, without its value.
#[derive(Clone, Debug)]
pub struct Record {
    pub header: Header,
    pub key: Box<[u8]>,
    pub offset: u64,
}

impl Record {
    pub fn end_offset(&self) -> u64 {
        self.offset + self.header.record_bytes()
    }
}

/// The number of the last durable commit of each log, indexed by [`Side`](crate::Side).
pub type SyncedCommits = [u64; 2];

pub fn encode_synced_commits(commits: SyncedCommits) -> Vec<u8> {
    commits.map(u64::to_le_bytes).concat()
}

pub fn decode_synced_commits(encoded: &[u8]) -> Option<SyncedCommits> {
    Some(encoded.as_chunks().0.first_chunk()?.map(u64::from_le_bytes))
}

/// `digest` is that of the mirrored rows after the commit.
pub fn encode_commit_key(commits: SyncedCommits, digest: u64) -> Vec<u8> {
    [encode_synced_commits(commits), digest.to_le_bytes().into()].concat()
}

/// Returns `None` for a commit of release 0.3.0 or an earlier one.
pub fn decode_commit_digest(key: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*key.get(size_of::<SyncedCommits>()..)?.first_chunk()?))
}

pub fn measure_record(key_length: usize, value_length: Option<usize>) -> u64 {
    (HEADER_BYTES + key_length + CHECKSUM_BYTES) as u64
        + value_length.map_or(0, |length| length as u64 + CHECKSUM_BYTES as u64)
}

/// Returns the bytes that all copies of a row take in the log.
pub fn measure_row(table: Table, key: &[u8], value_length: usize) -> u64 {
    measure_record(1 + key.len(), Some(value_length)) * if table.is_irreplaceable() { 2 } else { 1 }
}

/// Consecutive records for one write to a segment.
pub struct RecordBuffer {
    pub segment: SegmentId,
    pub offset: u64,
    pub bytes: Vec<u8>,
    pub records: Vec<Record>,
}

impl RecordBuffer {
    pub fn new(segment: SegmentId, offset: u64) -> Self {
        Self { segment, offset, bytes: Vec::new(), records: Vec::new() }
    }

    /// `value` is empty unless `kind` is `Put`.
    pub fn append_record(&mut self, kind: RecordKind, commit_number: u64, key: &[u8], value: &[u8]) {
        let key_length = u16::try_from(key.len()).expect("keys are digests, indexes and short names");
        let value_length = u32::try_from(value.len()).expect("a value is at most one write or message");
        let header = Header { kind, key_length, value_length, commit_number };
        self.records.push(Record { header, key: key.into(), offset: self.offset + self.bytes.len() as u64 });
        let fields: [&[u8]; 4] =
            [&[kind as u8], &key_length.to_le_bytes(), &value_length.to_le_bytes(), &commit_number.to_le_bytes()];
        self.bytes.reserve(header.record_bytes() as usize);
        append_block(&mut self.bytes, self.segment.0.into(), &fields.concat());
        // This seed keeps a torn write from joining a new header with a key or value of the file's previous use.
        append_block(&mut self.bytes, commit_number, key);
        if kind == RecordKind::Put {
            append_block(&mut self.bytes, commit_number, value);
        }
    }

    /// Makes the value of the last record fail its checksum.
    pub fn invalidate_last_value(&mut self) {
        self.bytes.iter_mut().rev().take(CHECKSUM_BYTES).for_each(|byte| *byte = !*byte);
    }
}

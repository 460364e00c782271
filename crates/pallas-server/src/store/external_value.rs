//! Chunks of attachments and large incompressible values. They are in stripes of their own, which merges take over.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::block::Dictionary;
use pallas_codec::compression::compress;
use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::collection::CHUNK_COLLECTION;

use super::content::find_packed_value;
use super::error::{MissingData, Result, StoreError};
use super::file_name::{FileKind, FileName};
use super::files::FileSet;
use super::page_file::PageFile;
use super::page_writer::PageFileWriter;
use super::stripe::{StripeSink, ValueReference, encode_value_stripe};

/// A stripe costs about 2 kB in the manifest and in requests.
const MIN_EXTERNAL_VALUE_BYTES: usize = 64 << 10;

/// A value is incompressible if a sample keeps this share of its size. Base64 of random bytes keeps 75%.
const INCOMPRESSIBLE_PERCENT: usize = 70;
const COMPRESSION_SAMPLE_BYTES: usize = 16 << 10;
const OVERLAP_SAMPLE_BYTES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Availability {
    Stored,
    /// The stripe had not been ingested when its segment was installed.
    Pending,
    /// A forced recovery has given up the stripe. Reads omit its entry.
    Lost,
    /// An erasure has removed the stripe of this chunk. Its entry is a `delete`.
    Erased,
    /// As `Pending`, for a reader that needs only the size. The value reads as zeros.
    Placeholder,
}

#[derive(Clone)]
pub(super) struct ExternalValue {
    pub reference: ValueReference,
    pub availability: Availability,
    pub file: Arc<PageFile>,
}

impl ExternalValue {
    pub fn open(files: &FileSet, reference: ValueReference, is_listed: bool, has_gaps: bool) -> Self {
        let file = files.get_handle(FileName { kind: FileKind::Value, id: reference.stripe_hash });
        let availability = match is_listed {
            true if file.has_valid_root() => Availability::Stored,
            true => Availability::Pending,
            false if reference.is_attachment && !has_gaps => Availability::Erased,
            false => Availability::Lost,
        };
        Self { reference, availability, file }
    }

    /// Passes the stripe with the value of `entry` to `sink`.
    pub fn create(files: &FileSet, entry: &LogEntry, sink: StripeSink<'_>) -> Result<Self> {
        let (stripe_hash, stripe) = encode_value_stripe(&files.keyring, entry)?;
        let reference = ValueReference {
            position: entry.position,
            stripe_hash,
            stripe_size: stripe.len() as u64,
            value_size: entry.value.len() as u64,
            is_attachment: entry.key.collection == CHUNK_COLLECTION,
        };
        let file = write_value_file(files, stripe_hash, &entry.value)?;
        sink(stripe_hash, stripe)?;
        Ok(Self { reference, availability: Availability::Stored, file })
    }

    /// `key` is that of the value's entry.
    pub fn read_value(&self, key: &RecordKey) -> Result<Bytes> {
        match self.availability {
            Availability::Pending if !self.file.has_valid_root() => {
                Err(StoreError::Pending(MissingData { hash: self.reference.stripe_hash, section: None }))
            }
            Availability::Placeholder => Ok(vec![0; self.reference.value_size as usize].into()),
            _ => match self.file.read_content::<Bytes>()? {
                value if value.len() as u64 == self.reference.value_size => Ok(value),
                pack => find_packed_value(&pack, &key.id).ok_or_else(|| self.file.report_damage()),
            },
        }
    }

    pub fn is_pending_attachment(&self) -> bool {
        self.availability == Availability::Pending && self.reference.is_attachment
    }

    pub fn is_lost(&self) -> bool {
        self.availability == Availability::Lost
    }

    pub fn is_erased(&self) -> bool {
        self.availability == Availability::Erased
    }

    /// Returns whether the segment lists the stripe.
    pub fn is_listed(&self) -> bool {
        !self.is_lost() && !self.is_erased()
    }

    /// Returns whether a merge keeps the reference without reading the value.
    pub fn is_opaque(&self) -> bool {
        self.reference.is_attachment || self.is_lost()
    }
}

/// Writes the local file of the value stripe `id`, whose payload is `block`.
pub(super) fn ingest_value(files: &FileSet, id: Hash, block: &[u8]) -> Result<()> {
    let [entry] = &Dictionary::default().decode_block(block)?[..] else { return Err(StoreError::InvalidBlock) };
    write_value_file(files, id, &entry.value).map(drop)
}

pub(super) fn write_value_file(files: &FileSet, id: Hash, value: &Bytes) -> Result<Arc<PageFile>> {
    PageFileWriter::new(files, FileName { kind: FileKind::Value, id }).finish_with_content(value)
}

/// Returns whether `entry`, as a block holds it, may lack its value.
pub(super) fn may_have_external_value(entry: &LogEntry) -> bool {
    entry.value.is_empty() && entry.operation != Operation::Delete
}

/// Returns the positions of those of the sorted `entries` whose values gain nothing from their neighbours in a block.
pub(super) fn select_external_values(entries: &[LogEntry]) -> HashSet<WritePosition> {
    let large_entries = entries.iter().filter(|entry| entry.value.len() >= MIN_EXTERNAL_VALUE_BYTES);
    let (chunks, documents): (Vec<_>, Vec<_>) =
        large_entries.partition(|entry| entry.key.collection == CHUNK_COLLECTION);
    let incompressible = documents.iter().filter(|entry| is_incompressible(&entry.value));
    let mut positions: HashSet<_> = chunks.iter().chain(incompressible).map(|entry| entry.position).collect();
    // A block stores a photo once, however many versions of its record repeat it.
    for (older, newer) in documents.iter().tuple_windows().filter(|(older, newer)| older.key == newer.key) {
        if contains_sample(&older.value, &newer.value) || contains_sample(&newer.value, &older.value) {
            positions.remove(&older.position);
            positions.remove(&newer.position);
        }
    }
    positions
}

fn is_incompressible(value: &[u8]) -> bool {
    let sample = &value[value.len() / 2..][..COMPRESSION_SAMPLE_BYTES];
    100 * compress(sample).len() >= INCOMPRESSIBLE_PERCENT * sample.len()
}

fn contains_sample(value: &[u8], sampled_value: &[u8]) -> bool {
    let mut samples = (1..4).map(|quarter| &sampled_value[sampled_value.len() / 4 * quarter..][..OVERLAP_SAMPLE_BYTES]);
    samples.any(|sample| memchr::memmem::find(value, sample).is_some())
}

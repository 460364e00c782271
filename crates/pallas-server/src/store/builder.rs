//! Builds a segment from any range of a view. A seal, a merge and a bulk load differ only in the layers they read.

use std::collections::HashSet;

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::block::{
    Dictionary, DictionaryBuilder, MIN_DICTIONARY_SEGMENT_SIZE, TARGET_BLOCK_RAW_SIZE, get_raw_size,
};
use pallas_codec::entry::LogEntry;
use pallas_codec::hash::Hash;
use parking_lot::Mutex;

use super::PositionRange;
use super::block::{Block, is_entry_before, is_standalone_entry};
use super::dictionary::write_dictionary;
use super::error::Result;
use super::files::{FileKind, FileName, FileSet};
use super::index_run::SegmentIndexer;
use super::layer::Layer;
use super::rows::{Rows, merge_rows};
use super::segment::Segment;
use super::stripe::encode_stripe;
use super::view::View;
use super::workers::{Priority, map_in_parallel, release_free_memory};

/// Tests cover dictionaries with small segments.
const MIN_DICTIONARY_RAW_BYTES: u64 = if cfg!(test) { 1 << 20 } else { MIN_DICTIONARY_SEGMENT_SIZE };

/// Receives each new stripe with its hash, in any order and from any thread.
pub type StripeSink<'a> = &'a (dyn Fn(Hash, Bytes) -> std::io::Result<()> + Sync);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BuiltSegment {
    /// The size that the merge policy counts.
    pub raw_bytes: u64,
    /// The parts of the dictionary, then the blocks.
    pub stripes: Vec<BuiltStripe>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BuiltStripe {
    pub hash: Hash,
    pub size: u64,
    /// Whether a merged segment already had this stripe. The sink did not receive it.
    pub is_reused: bool,
}

pub(super) fn build_segment(
    files: &FileSet,
    view: &View,
    positions: &PositionRange,
    sink: StripeSink<'_>,
) -> Result<(Segment, BuiltSegment)> {
    let inputs = view.segments.iter().filter(|segment| segment.overlaps_positions(positions));
    let input_blocks = || inputs.clone().flat_map(|segment| segment.list_blocks());
    let input_stripes: HashSet<Hash> = input_blocks().map(|block| block.file.name.id).collect();
    let is_seal = view.tail.overlaps_positions(positions);
    let priority = if is_seal { Priority::Normal } else { Priority::Background };

    // A merge that filled the disk would stop live writes.
    files.check_space_for_copy(
        input_blocks().map(|block| block.file.name).filter(|name| name.kind == FileKind::Block),
    )?;

    let sink = &|hash, stripe| if input_stripes.contains(&hash) { Ok(()) } else { sink(hash, stripe) };
    let shared_blocks = input_blocks().filter(|block| !block.summary.is_standalone).collect_vec();
    let (dictionary, dictionary_parts) = match train_dictionary(&shared_blocks, positions, priority)? {
        Some(encoded) => (Dictionary::decode(&encoded)?, write_dictionary(files, &encoded, sink)?),
        None => Default::default(),
    };

    let sources = inputs.clone().map(|segment| {
        // The indexer may read the inputs again.
        let is_last_use = view.indexes.is_empty() && segment.positions.end() <= positions.end();
        scan_shared_blocks(files, segment, is_last_use)
    });
    let entries = merge_rows(sources.chain(is_seal.then(|| view.tail.scan_in_key_order())), is_entry_before);
    let entries = entries.filter_ok(|entry| positions.contains(&entry.position));
    let limiter = EncoderLimiter::default();
    let mut blocks = map_in_parallel(BlockSplitter::new(Box::new(entries)), priority, |entries| {
        let (hash, stripe) = limiter.run_encoder(&entries, || encode_stripe(&files.data_key, &dictionary, &entries))?;
        let block = Block::create(files, FileName { kind: FileKind::Block, id: hash }, &entries, stripe.len())?;
        sink(hash, stripe)?;
        Ok(block)
    })?;
    drop(dictionary);
    for block in input_blocks().filter(|block| block.summary.is_standalone) {
        if positions.contains(block.summary.positions.start()) {
            blocks.push(Block::open(files, block.file.name)?);
        }
    }

    let has_gaps = inputs.clone().any(|segment| segment.has_gaps);
    let segment = Segment::assemble(positions.clone(), has_gaps, blocks, dictionary_parts)?;
    SegmentIndexer { files, view, segment: &segment, priority }.prepare_indexes()?;
    let parts = segment.dictionary_parts.iter().map(|part| (part.file.name.id, part.summary.stripe_size));
    let stripes = parts.chain(segment.list_blocks().map(|block| (block.file.name.id, block.summary.stripe_size)));
    let stripes =
        stripes.map(|(hash, size)| BuiltStripe { hash, size, is_reused: input_stripes.contains(&hash) }).collect();
    let description = BuiltSegment { raw_bytes: segment.sum_raw_bytes(), stripes };
    Ok((segment, description))
}

/// Returns the encoded dictionary of the entries of `blocks` at `positions`, unless they are too few to gain from one.
fn train_dictionary(blocks: &[&Block], positions: &PositionRange, priority: Priority) -> Result<Option<Vec<u8>>> {
    let raw_bytes = blocks.iter().map(|block| block.estimate_raw_bytes(positions)).sum();
    if raw_bytes < MIN_DICTIONARY_RAW_BYTES {
        return Ok(None);
    }
    release_free_memory();
    let (builder, limiter) = (DictionaryBuilder::new(raw_bytes), EncoderLimiter::default());
    let builder = if cfg!(test) { builder.with_sections(true) } else { builder };
    map_in_parallel(blocks.iter().map(Ok), priority, |block| {
        let entries: Vec<_> = block.scan_all().filter_ok(|entry| positions.contains(&entry.position)).try_collect()?;
        limiter.run_encoder(&entries, || builder.add_entries(&entries));
        Ok(())
    })?;
    let encoded = builder.finish();
    release_free_memory();
    Ok(Some(encoded))
}

/// With `is_last_use`, deletes each staged block once it is read, so that a bulk load never holds its data twice.
fn scan_shared_blocks<'a>(files: &'a FileSet, segment: &'a Segment, is_last_use: bool) -> Rows<'a, LogEntry> {
    Box::new(segment.list_blocks().filter(|block| !block.summary.is_standalone).flat_map(move |block| {
        let consumed = Some(block.file.name).filter(|name| is_last_use && name.kind == FileKind::Staged);
        let removal_errors = consumed.into_iter().filter_map(|name| files.remove_file(name).err());
        block.scan_all().chain(removal_errors.map(|error| Err(error.into())))
    }))
}

/// Bounds the memory of a build's encoders. An encoder cannot split one value, and takes up to 40 times its size.
#[derive(Default)]
struct EncoderLimiter(Mutex<()>);

impl EncoderLimiter {
    const LARGE_VALUE_BYTES: usize = 3 << 20;

    /// Runs `encode`, but for only one block with a large value at a time.
    fn run_encoder<T>(&self, entries: &[LogEntry], encode: impl FnOnce() -> T) -> T {
        let has_large_value = entries.iter().any(|entry| entry.value.len() >= Self::LARGE_VALUE_BYTES);
        let _exclusive = has_large_value.then(|| self.0.lock());
        let output = encode();
        has_large_value.then(release_free_memory);
        output
    }
}

/// Groups sorted entries into blocks.
struct BlockSplitter<'a> {
    entries: std::iter::Fuse<Rows<'a, LogEntry>>,
    open_block: Vec<LogEntry>,
    open_block_size: usize,
}

impl<'a> BlockSplitter<'a> {
    fn new(entries: Rows<'a, LogEntry>) -> Self {
        Self { entries: entries.fuse(), open_block: Vec::new(), open_block_size: 0 }
    }
}

impl Iterator for BlockSplitter<'_> {
    type Item = Result<Vec<LogEntry>>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.open_block_size < TARGET_BLOCK_RAW_SIZE {
            match self.entries.next() {
                None => break,
                Some(Err(error)) => return Some(Err(error)),
                Some(Ok(entry)) if is_standalone_entry(&entry) => return Some(Ok(vec![entry])),
                Some(Ok(entry)) => {
                    self.open_block_size += get_raw_size(&entry);
                    self.open_block.push(entry);
                }
            }
        }
        self.open_block_size = 0;
        (!self.open_block.is_empty()).then(|| Ok(std::mem::take(&mut self.open_block)))
    }
}

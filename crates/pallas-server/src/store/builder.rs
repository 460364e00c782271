//! Builds a segment from any range of a view. A seal, a merge and a bulk load differ only in the layers they read.

use std::collections::{HashMap, HashSet};
use std::iter::Peekable;
use std::sync::Arc;

use itertools::Itertools;
use pallas_codec::block::{
    Dictionary, DictionaryBuilder, MIN_DICTIONARY_SEGMENT_SIZE, TARGET_BLOCK_RAW_SIZE, TrainingLimits, encode_rows,
    get_raw_size,
};
use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_codec::hash::Hash;
use pallas_model::erasure::remove_value;
use pallas_server_core::erasure::ErasedValues;
use pallas_server_core::merge_policy::measure_raw_bytes;
use pallas_wire::collection::CHUNK_COLLECTION;
use parking_lot::Mutex;

use super::PositionRange;
use super::block::{Block, DECODED_SIZE_DIVISOR, is_entry_before};
use super::content::list_packs;
use super::dictionary::{DictionaryPart, write_dictionary};
use super::error::Result;
use super::external_value::{ExternalValue, may_have_external_value, select_external_values};
use super::file_name::{FileKind, FileName};
use super::files::FileSet;
use super::indexer::SegmentIndexer;
use super::ingest::{Ingester, MIN_COMPACT_SEGMENT_BYTES};
use super::layer::Layer;
use super::rows::{Rows, merge_rows};
use super::segment::Segment;
use super::shared::SharedState;
use super::snapshots::{MAX_SNAPSHOT_BYTES, SnapshotCollector};
use super::stored_terms::collect_terms;
use super::stripe::{BlockMetadata, Snapshot, StripeSink, encode_block_stripe};
use super::view::View;
use super::workers::{Priority, map_in_parallel, release_free_memory};

/// Tests cover dictionaries and sections with small segments.
const MIN_DICTIONARY_RAW_BYTES: u64 = if cfg!(test) { 1 << 20 } else { MIN_DICTIONARY_SEGMENT_SIZE };

/// A build of this size takes long enough for an operator to notice.
const MIN_LOGGED_RAW_BYTES: u64 = 1 << 30;

/// An erasure has space for twice the limit, so from this limit on it can rewrite any block, and none is measured.
const MIN_UNMEASURED_LIMIT_BYTES: u64 = TARGET_BLOCK_RAW_SIZE as u64 / 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BuiltSegment {
    /// The size that the merge policy counts.
    pub raw_bytes: u64,
    /// The parts of the dictionary, the blocks, the external values of records, and then those of attachments.
    pub stripes: Vec<BuiltStripe>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BuiltStripe {
    pub hash: Hash,
    pub size: u64,
    /// Whether a merged segment already had this stripe. The sink did not receive it.
    pub is_reused: bool,
    /// Whether the stripe holds only chunks of attachments.
    pub is_attachment: bool,
}

pub(super) struct SegmentBuilder<'a> {
    pub files: &'a FileSet,
    pub ingester: &'a Ingester,
    pub view: &'a View,
    pub positions: &'a PositionRange,
    /// Removed besides the values that the markers within `positions` erase.
    pub erased_values: &'a ErasedValues,
    pub inputs: Vec<&'a Segment>,
    input_values: HashMap<WritePosition, &'a ExternalValue>,
    /// The stripes of the inputs that have several chunks.
    packs: HashSet<Hash>,
    /// Those of them that have one of `erased_values`. Their other chunks move to new packs.
    pub outdated_packs: HashSet<Hash>,
    pub priority: Priority,
    /// Whether the new blocks get the compact form, because the disk has no space to decode a segment of this size.
    is_compact: bool,
    pub writes_outlines: bool,
    limiter: EncoderLimiter,
}

impl<'a> SegmentBuilder<'a> {
    pub fn new(
        SharedState { files, ingester, writes_outlines, .. }: &'a SharedState,
        view: &'a View,
        positions: &'a PositionRange,
        erased_values: &'a ErasedValues,
    ) -> Self {
        let inputs = view.segments.iter().map(|segment| &**segment);
        let inputs = inputs.filter(|segment| segment.overlaps_positions(positions)).collect_vec();
        let values = inputs.iter().flat_map(|segment| segment.list_external_values());
        let input_values: HashMap<_, _> = values.map(|value| (value.reference.position, value)).collect();
        let packs = list_packs(input_values.values().copied().filter(|value| value.is_listed()));
        let erased = erased_values.iter().filter_map(|(_, position)| input_values.get(position));
        let outdated_packs =
            erased.map(|value| value.reference.stripe_hash).filter(|hash| packs.contains(hash)).collect();
        let blocks = || inputs.iter().flat_map(|segment| segment.list_blocks());
        let priority = match view.tail.overlaps_positions(positions) {
            true => Priority::Normal,
            false if blocks().any(|block| block.file.name.kind == FileKind::Staged) => Priority::Background,
            false => Priority::Merge,
        };
        let raw_bytes: u64 = blocks().map(|block| block.summary.raw_bytes).sum();
        let is_compact = raw_bytes >= MIN_COMPACT_SEGMENT_BYTES
            && blocks().any(|block| block.file.name.kind != FileKind::Block)
            && files.check_free_space(2 * raw_bytes / DECODED_SIZE_DIVISOR).is_err();
        Self {
            files,
            ingester,
            is_compact,
            writes_outlines: writes_outlines.load(std::sync::atomic::Ordering::Relaxed),
            view,
            positions,
            erased_values,
            inputs,
            input_values,
            packs,
            outdated_packs,
            priority,
            limiter: EncoderLimiter::default(),
        }
    }

    pub fn build_segment(&self, max_block_bytes: u64, sink: StripeSink<'_>) -> Result<(Arc<Segment>, BuiltSegment)> {
        let Self { files, view, priority, .. } = *self;
        self.check_free_space(self.list_input_blocks())?;

        let input_stripes = self.list_input_stripes();
        let sink = &|hash, stripe| if input_stripes.contains(&hash) { Ok(()) } else { sink(hash, stripe) };
        let raw_bytes = self.estimate_raw_bytes();
        let is_logged = raw_bytes >= MIN_LOGGED_RAW_BYTES;
        if is_logged {
            tracing::info!(raw_bytes, "building a large segment");
        }
        let (dictionary, dictionary_parts) = match self.train_dictionary(raw_bytes)? {
            Some(encoded) => (Arc::new(Dictionary::decode(&encoded)?), write_dictionary(files, &encoded, sink)?),
            None => Default::default(),
        };
        let collector = SnapshotCollector::new(view, *self.positions.start());
        let contents = split_blocks(self.scan_entries(true), collector, max_block_bytes);
        let placed = self.adopt_placed_content()?;
        let outputs = map_in_parallel(contents, priority, |content| {
            self.build_block(content, raw_bytes, &dictionary, &placed, sink)
        })?;
        drop(dictionary);

        let (blocks, values): (Vec<_>, Vec<_>) = outputs.into_iter().unzip();
        let (segment, description) =
            self.finish_segment(self.join_blocks(blocks, dictionary_parts, values.concat())?)?;
        if is_logged {
            tracing::info!(stripe_count = description.stripes.len(), "built a large segment");
        }
        Ok((segment, description))
    }

    /// Fails if the disk lacks the space to replace `blocks`. A merge that filled it would stop live writes.
    pub fn check_free_space<'b>(&self, blocks: impl Iterator<Item = &'b Block>) -> Result<()> {
        let estimate_size = |block: &Block| match block.file.name.kind {
            FileKind::CompactBlock if self.is_compact => 2 * block.file.read_size(),
            _ => block.estimate_copy_size(),
        };
        self.files.check_free_space(blocks.map(estimate_size).sum())
    }

    /// Returns the blocks and external values of `outputs`, and those of the inputs that are not among `replaced`.
    pub fn add_other_blocks(
        &self,
        mut outputs: Vec<(Block, Vec<ExternalValue>)>,
        replaced: &[&Block],
    ) -> Result<(Vec<Block>, Vec<ExternalValue>)> {
        let replaced_ids: HashSet<Hash> = replaced.iter().map(|block| block.file.name.id).collect();
        for block in self.list_input_blocks().filter(|block| !replaced_ids.contains(&block.file.name.id)) {
            let references = block.read_value_references()?.into_iter();
            let values = references.filter_map(|reference| self.input_values.get(&reference.position).copied());
            outputs.push((self.ingester.open_block(self.files, block.file.name.id)?, values.cloned().collect()));
        }
        let (blocks, values): (Vec<_>, Vec<_>) = outputs.into_iter().unzip();
        Ok((blocks, values.concat()))
    }

    pub fn join_blocks(
        &self,
        blocks: Vec<Block>,
        dictionary_parts: Vec<DictionaryPart>,
        values: Vec<ExternalValue>,
    ) -> Result<Segment> {
        let has_gaps = self.inputs.iter().any(|segment| segment.has_gaps);
        Segment::assemble(self.positions.clone(), has_gaps, blocks, dictionary_parts, values)
    }

    /// Builds the indexes that `segment` lacks, and describes it.
    pub fn finish_segment(&self, segment: Segment) -> Result<(Arc<Segment>, BuiltSegment)> {
        let (Self { files, view, priority, .. }, input_stripes) = (self, self.list_input_stripes());
        let (segment, mut view) = (Arc::new(segment), View::clone(view));
        // The staged blocks are deleted by now, so the indexer reads the result in their place.
        if let [sealed @ .., last] = &view.segments[..]
            && last.list_blocks().any(|block| block.file.name.kind == FileKind::Staged)
        {
            view.segments = sealed.iter().chain([&segment]).cloned().collect();
        }
        SegmentIndexer { files, view: &view, segment: &segment, priority: *priority }
            .prepare_indexes(&Default::default())?;
        let mark_reuse =
            |stripe: BuiltStripe| BuiltStripe { is_reused: input_stripes.contains(&stripe.hash), ..stripe };
        let stripes = list_stripes(&segment).map(mark_reuse).sorted_by_key(|stripe| stripe.is_attachment).collect();
        let description = BuiltSegment { raw_bytes: segment.sum_raw_bytes(), stripes };
        Ok((segment, description))
    }

    fn list_input_stripes(&self) -> HashSet<Hash> {
        self.inputs.iter().flat_map(|segment| list_stripes(segment)).map(|stripe| stripe.hash).collect()
    }

    pub fn list_input_blocks(&self) -> impl Iterator<Item = &'a Block> {
        self.inputs.iter().flat_map(|segment| segment.list_blocks())
    }

    /// Leaves out attachments and external values.
    pub fn estimate_raw_bytes(&self) -> u64 {
        let blocks = self.list_input_blocks().filter(|block| !block.summary.is_standalone);
        let tail_entries = self.view.tail.list_entries_from(*self.positions.start());
        let tail_entries = tail_entries.take_while(|entry| self.positions.contains(&entry.position));
        let tail_sizes = tail_entries
            .filter(|entry| entry.key.collection != CHUNK_COLLECTION)
            .map(|entry| measure_raw_bytes(&entry.key, &entry.value));
        blocks.map(|block| block.estimate_raw_bytes(self.positions)).chain(tail_sizes).sum()
    }

    /// Returns the encoded dictionary of the new segment, unless its entries are too few to gain from one.
    pub fn train_dictionary(&self, raw_bytes: u64) -> Result<Option<Vec<u8>>> {
        if raw_bytes < MIN_DICTIONARY_RAW_BYTES {
            return Ok(None);
        }
        release_free_memory();
        let is_seal = self.view.tail.overlaps_positions(self.positions);
        let builder = DictionaryBuilder::with_limits(
            raw_bytes,
            if is_seal { TrainingLimits::QUICK } else { TrainingLimits::FULL },
        );
        let builder = if cfg!(test) { builder.with_sections(true) } else { builder };
        let builder = if self.writes_outlines { builder.with_small_tables() } else { builder };
        let contents = BlockSplitter {
            entries: self.scan_entries(false).peekable(),
            snapshot_collector: None,
            max_block_bytes: u64::MAX,
        };
        map_in_parallel(contents, self.priority, |BlockContent { mut entries, .. }| {
            let external_positions = select_external_values(&entries);
            let external_entries = entries.iter_mut().filter(|entry| external_positions.contains(&entry.position));
            external_entries.for_each(|entry| entry.value.clear());
            self.limiter.run_encoder(&entries, || builder.add_entries(&entries));
            Ok(())
        })?;
        let encoded = self.priority.run_on_new_thread(|| builder.finish());
        release_free_memory();
        Ok(Some(encoded))
    }

    /// Returns `entry` as the new segment holds it.
    ///
    /// A later marker does not apply, because a segment in between may have edits that depend on `entry`. Nor does any to
    /// a chunk in a pack, which must stay visible to a survey until a rewrite replaces that pack.
    pub fn filter_entry(&self, entry: LogEntry) -> Option<LogEntry> {
        let is_packed =
            self.find_missing_value(&entry).is_some_and(|value| self.packs.contains(&value.reference.stripe_hash));
        let is_erased = !is_packed
            && self.view.erasures.is_erased_by(&entry.key, entry.position, *self.positions.end())
            || !self.erased_values.is_empty() && self.erased_values.contains(&(entry.key.clone(), entry.position));
        self.positions
            .contains(&entry.position)
            .then(|| if is_erased { remove_value(entry) } else { self.remove_erased_chunk(entry) })
    }

    /// Returns `entry` as a `delete` if an erasure has removed the stripe of its value.
    pub fn remove_erased_chunk(&self, entry: LogEntry) -> LogEntry {
        if self.find_missing_value(&entry).is_some_and(ExternalValue::is_erased) { remove_value(entry) } else { entry }
    }

    /// Yields the new segment's entries in order of key and position.
    fn scan_entries(&self, is_last_scan: bool) -> Rows<'_, LogEntry> {
        let runs = self.inputs.iter().flat_map(|segment| segment.list_runs());
        let runs = runs.map(|blocks| scan_blocks(self.files, blocks, is_last_scan));
        let tail = Some(&self.view.tail).filter(|tail| tail.overlaps_positions(self.positions));
        let entries = merge_rows(runs.chain(tail.map(|tail| tail.scan_in_key_order())), is_entry_before);
        self.load_values(Box::new(entries.filter_map_ok(|entry| self.filter_entry(entry))))
    }

    /// Completes `entries` of the inputs. Only opaque external values are left empty.
    pub fn load_values<'b>(&'b self, entries: Rows<'b, LogEntry>) -> Rows<'b, LogEntry> {
        Box::new(entries.fuse().map(|entry| {
            let entry = entry?;
            match self.find_missing_value(&entry).filter(|value| !value.is_opaque()) {
                Some(external) => Ok(LogEntry { value: external.read_value(&entry.key)?, ..entry }),
                None => Ok(entry),
            }
        }))
    }

    pub fn find_missing_value(&self, entry: &LogEntry) -> Option<&'a ExternalValue> {
        may_have_external_value(entry).then(|| self.input_values.get(&entry.position).copied()).flatten()
    }

    pub fn build_block(
        &self,
        BlockContent { mut entries, snapshots }: BlockContent,
        segment_raw_bytes: u64,
        dictionary: &Arc<Dictionary>,
        placed: &HashMap<WritePosition, ExternalValue>,
        sink: StripeSink<'_>,
    ) -> Result<(Block, Vec<ExternalValue>)> {
        let values = self.extract_external_values(&mut entries, placed, sink)?;
        let mut metadata = BlockMetadata {
            value_bytes: entries.iter().map(|entry| entry.value.len() as u64).sum(),
            segment_raw_bytes,
            value_references: values.iter().map(|value| value.reference).collect(),
            snapshots,
            lost_entry_count: self.view.count_lost_entries(),
            ..BlockMetadata::default()
        };
        let encode = || match self.encode_outlined_stripe(dictionary, &entries, &mut metadata)? {
            Some(stripe) => Ok(stripe),
            None => {
                if segment_raw_bytes >= MIN_COMPACT_SEGMENT_BYTES {
                    metadata.terms = collect_terms(&entries, &self.view.list_definitions().unique().collect_vec())?;
                }
                encode_block_stripe(&self.files.keyring, dictionary, &entries, &metadata)
            }
        };
        let (id, stripe) = self.limiter.run_encoder(&entries, encode)?;
        let (name, stripe_size) = (FileName { kind: FileKind::Block, id }, stripe.len() as u64);
        let block = match self.is_compact {
            true => self.ingester.create_compact_block(self.files, &stripe, dictionary)?,
            false => Block::create(self.files, name, &entries, &metadata, stripe_size, dictionary.get_hash())?,
        };
        sink(id, stripe)?;
        Ok((block, values))
    }

    /// Empties the values of `entries` that belong in stripes of their own, and returns them. Those in `placed` have one.
    fn extract_external_values(
        &self,
        entries: &mut [LogEntry],
        placed: &HashMap<WritePosition, ExternalValue>,
        sink: StripeSink<'_>,
    ) -> Result<Vec<ExternalValue>> {
        let (selected_positions, mut values) = (select_external_values(entries), Vec::new());
        let repacked = self.repack_values(entries, placed, sink)?;
        for entry in entries {
            if let Some(value) = placed.get(&entry.position).or_else(|| repacked.get(&entry.position)) {
                values.push(value.clone());
                entry.value = Default::default();
            } else if selected_positions.contains(&entry.position) || self.find_missing_value(entry).is_some() {
                let create_value = || ExternalValue::create(self.files, entry, sink);
                values.push(match self.input_values.get(&entry.position) {
                    Some(&existing) => existing.clone(),
                    None => self.limiter.run_encoder(std::slice::from_ref(entry), create_value)?,
                });
                entry.value = Default::default();
            }
        }
        Ok(values)
    }
}

fn list_stripes(segment: &Segment) -> impl Iterator<Item = BuiltStripe> {
    let parts = segment.dictionary_parts.iter().map(|part| (part.file.name.id, part.summary.stripe_size, false));
    let blocks = segment.list_blocks().map(|block| (block.file.name.id, block.summary.stripe_size, false));
    let references = segment.list_external_values().filter(|value| !value.is_lost()).map(|value| value.reference);
    let values = references.map(|value| (value.stripe_hash, value.stripe_size, value.is_attachment));
    let describe_stripe = |(hash, size, is_attachment)| BuiltStripe { hash, size, is_reused: false, is_attachment };
    parts.chain(blocks).chain(values.unique()).map(describe_stripe)
}

/// With `is_last_use`, deletes each staged block once it is read, so that a bulk load never holds its data twice.
fn scan_blocks<'a>(files: &'a FileSet, blocks: &'a [Block], is_last_use: bool) -> Rows<'a, LogEntry> {
    Box::new(blocks.iter().flat_map(move |block| {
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

#[derive(Default)]
pub(super) struct BlockContent {
    pub entries: Vec<LogEntry>,
    pub snapshots: Vec<Snapshot>,
}

/// An upper bound on the stored size of a growing block. No block is larger than its entries in the row layout.
#[derive(Default)]
struct SizeBound {
    measured_count: usize,
    measured_raw_size: usize,
    stored_bytes: u64,
}

impl SizeBound {
    /// Compresses the new ones of `entries` only once their raw size could reach `max_bytes`.
    fn is_below_limit(&mut self, entries: &[LogEntry], raw_size: usize, max_bytes: u64) -> bool {
        if max_bytes >= MIN_UNMEASURED_LIMIT_BYTES
            || self.stored_bytes + ((raw_size - self.measured_raw_size) as u64) < max_bytes
        {
            return true;
        }
        let new_entries = &entries[self.measured_count..];
        let external_positions = select_external_values(new_entries);
        let stored_entries = new_entries.iter().filter(|entry| !external_positions.contains(&entry.position));
        self.stored_bytes += encode_rows(&stored_entries.cloned().collect_vec()).len() as u64;
        (self.measured_count, self.measured_raw_size) = (entries.len(), raw_size);
        self.stored_bytes < max_bytes / 4 * 3
    }
}

/// Groups sorted `entries` into blocks with their snapshots.
pub(super) fn split_blocks<'a>(
    entries: Rows<'a, LogEntry>,
    collector: SnapshotCollector<'a>,
    max_block_bytes: u64,
) -> impl Iterator<Item = Result<BlockContent>> {
    BlockSplitter { entries: entries.peekable(), snapshot_collector: Some(collector), max_block_bytes }
}

struct BlockSplitter<'a> {
    entries: Peekable<Rows<'a, LogEntry>>,
    snapshot_collector: Option<SnapshotCollector<'a>>,
    max_block_bytes: u64,
}

impl BlockSplitter<'_> {
    fn read_block(&mut self) -> Result<Option<BlockContent>> {
        let (mut content, mut raw_size) = (BlockContent::default(), 0);
        let (mut size_bound, mut snapshot_bytes) = (SizeBound::default(), 0);
        while raw_size < TARGET_BLOCK_RAW_SIZE
            && snapshot_bytes < MAX_SNAPSHOT_BYTES
            && size_bound.is_below_limit(&content.entries, raw_size, self.max_block_bytes)
            && let Some(entry) = self.entries.next().transpose()?
        {
            if let Some(collector) = &mut self.snapshot_collector {
                let is_final = !matches!(self.entries.peek(), Some(Ok(next)) if next.key == entry.key);
                if let Some(snapshot) = collector.add_entry(&entry, is_final)? {
                    snapshot_bytes += snapshot.encoded_state.len();
                    content.snapshots.push(snapshot);
                }
            }
            raw_size += get_raw_size(&entry);
            content.entries.push(entry);
        }
        Ok((!content.entries.is_empty()).then_some(content))
    }
}

impl Iterator for BlockSplitter<'_> {
    type Item = Result<BlockContent>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_block().transpose()
    }
}

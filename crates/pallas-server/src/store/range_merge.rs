//! Merges large segments one key range at a time. journal/merge-policy.md has the measurements.
//!
//! The first step joins the inputs into one segment, whose blocks overlap in their keys, and gives it a new dictionary.
//! Each step encodes the next key range with that dictionary. Every entry is stored exactly once after each step, and the
//! blocks themselves show what is left, so a successor needs no record of the progress.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use pallas_codec::block::Dictionary;
use pallas_codec::hash::Hash;
use pallas_server_core::erasure::ErasedValues;

use super::block::{Block, EntryKey, is_entry_before};
use super::builder::{BlockContent, BuiltSegment, SegmentBuilder, split_blocks};
use super::dictionary::{DictionaryPart, write_dictionary};
use super::error::Result;
use super::outlined_stripe::OutlineRequirement;
use super::rows::{merge_rows, take_rows_while};
use super::segment::{Segment, partition_into_runs};
use super::snapshots::SnapshotCollector;
use super::stripe::StripeSink;
use super::table::Row;
use super::workers::map_in_parallel;
use super::{PositionRange, RecordStore};

impl RecordStore {
    /// Runs the next step of the merge of the sealed segments at `positions`. Its new stripes have about `max_bytes`.
    pub fn merge_key_range(
        &self,
        positions: PositionRange,
        max_bytes: u64,
        max_block_bytes: u64,
        sink: StripeSink<'_>,
    ) -> Result<BuiltSegment> {
        self.run_builder(positions, &ErasedValues::new(), sink, |builder, sink| {
            builder.merge_key_range(max_bytes, max_block_bytes, sink)
        })
    }

    /// Returns the positions of the oldest segment for which [`Self::merge_key_range`] has work left.
    pub fn find_unmerged_segment(&self) -> Option<PositionRange> {
        let (view, writes_outlines) = (self.shared.get_view(), self.shared.writes_outlines.load(Ordering::Relaxed));
        let is_unmerged = |segment: &&Arc<Segment>| {
            let outline = OutlineRequirement::new(writes_outlines, &view, segment.sum_raw_bytes());
            !list_unmerged_blocks(segment.list_blocks(), segment.get_newest_dictionary(), &outline).is_empty()
        };
        view.segments.iter().find(is_unmerged).map(|segment| segment.positions.clone())
    }
}

impl SegmentBuilder<'_> {
    /// Keeps erased values, so that a survey finds them until an erasure has checked the dictionary (rule E3).
    pub fn merge_key_range(
        &self,
        max_bytes: u64,
        max_block_bytes: u64,
        sink: StripeSink<'_>,
    ) -> Result<(Arc<Segment>, BuiltSegment)> {
        if self.needs_single_step(max_bytes) {
            return self.build_segment(max_block_bytes, sink);
        }
        let mut parts = self.inputs.iter().flat_map(|input| input.dictionary_parts.iter().cloned()).collect_vec();
        let (dictionary, dictionary_bytes) = match self.load_target_dictionary()? {
            Some(dictionary) => (dictionary, 0),
            None => {
                let Some(encoded) = self.train_dictionary(self.estimate_raw_bytes())? else {
                    return self.build_segment(max_block_bytes, sink);
                };
                parts.retain(|part| part.summary.header.dictionary_hash != Hash::compute(&encoded));
                parts.extend(write_dictionary(self.files, &encoded, sink)?);
                (Arc::new(Dictionary::decode(&encoded)?), encoded.len() as u64)
            }
        };
        let outline = self.get_outline_requirement();
        let unmerged = list_unmerged_blocks(self.list_input_blocks(), dictionary.get_hash(), &outline);
        let end = choose_range_end(&unmerged, max_bytes.saturating_sub(dictionary_bytes));
        let selected = unmerged.into_iter().take_while(|block| Some(&block.summary.first_key) <= end).collect_vec();
        self.check_free_space(selected.iter().copied())?;

        let contents = end.into_iter().flat_map(|end| self.split_selected_blocks(&selected, end, max_block_bytes));
        let raw_bytes = self.estimate_raw_bytes();
        let outputs = map_in_parallel(contents, self.priority, |content| {
            self.build_block(content, raw_bytes, &dictionary, &Default::default(), sink)
        })?;
        let (blocks, values) = self.add_other_blocks(outputs, &selected)?;
        let used_hashes: HashSet<_> = blocks.iter().map(|block| block.summary.dictionary_hash).collect();
        let is_used = |part: &DictionaryPart| {
            let hash = Some(part.summary.header.dictionary_hash);
            hash == dictionary.get_hash() || used_hashes.contains(&hash)
        };
        let parts = parts.into_iter().filter(is_used).unique_by(|part| part.file.name).collect();
        let is_last_step = list_unmerged_blocks(blocks.iter(), dictionary.get_hash(), &outline).is_empty();
        let segment = self.join_blocks(blocks, parts, values)?;
        // The entries are the same. Only the last step builds runs that a restart finds under the segment's id.
        if !is_last_step {
            segment.inherit_indexes(&self.inputs);
        }
        self.finish_segment(segment)
    }

    /// Returns whether the inputs fit one step of `max_bytes`, or have the blocks of attachments that version 1 wrote.
    pub fn needs_single_step(&self, max_bytes: u64) -> bool {
        self.list_input_blocks().map(|block| block.summary.stripe_size).sum::<u64>() <= max_bytes
            || self.list_input_blocks().any(|block| block.summary.is_standalone)
    }

    /// Returns the dictionary of a merge that has begun. A forced recovery may have given up a part of it.
    fn load_target_dictionary(&self) -> Result<Option<Arc<Dictionary>>> {
        let [input] = self.inputs[..] else { return Ok(None) };
        let Some(part) = input.dictionary_parts.last() else { return Ok(None) };
        // Blocks with outlines need a small dictionary.
        let has_outline = |block: &Block| {
            block.summary.dictionary_hash == input.get_newest_dictionary() && block.summary.outline_index_ids.is_some()
        };
        if self.get_outline_requirement().is_required() && !input.list_blocks().any(has_outline) {
            return Ok(None);
        }
        match self.ingester.load_dictionary(self.files, part.summary.header.dictionary_hash)? {
            None if !input.has_gaps => Err(part.file.report_damage()),
            dictionary => Ok(dictionary),
        }
    }

    /// Yields the merged blocks of the entries of `selected` up to `end`, and then the remainder of each block.
    fn split_selected_blocks<'a>(
        &'a self,
        selected: &'a [&Block],
        end: &'a EntryKey,
        max_block_bytes: u64,
    ) -> impl Iterator<Item = Result<BlockContent>> + Send + 'a {
        let runs = partition_into_runs(selected.to_vec()).into_iter().map(|run| {
            take_rows_while(Box::new(run.into_iter().flat_map(Block::scan_all)), |entry| entry.compare_key(end).is_le())
        });
        let entries = merge_rows(runs, is_entry_before).map_ok(|entry| self.remove_erased_chunk(entry));
        let mut collector = SnapshotCollector::new(self.view, *self.positions.start());
        collector.first_entry = selected.first().map(|block| block.summary.first_key.clone());
        let merged = split_blocks(self.load_values(Box::new(entries)), collector, max_block_bytes);

        let remainders = selected.iter().filter(|block| block.summary.last_key > *end).map(|block| {
            let entries = block.scan_all().filter_ok(|entry| entry.compare_key(end).is_gt());
            let mut snapshots = block.read_snapshots(self.view.count_lost_entries())?;
            snapshots.retain(|snapshot| {
                snapshot.compare_key(end).is_gt() && !self.view.erasures.is_erased(&snapshot.key, snapshot.position)
            });
            Ok(BlockContent {
                entries: entries.map_ok(|entry| self.remove_erased_chunk(entry)).try_collect()?,
                snapshots,
            })
        });
        merged.chain(remainders)
    }
}

/// Returns `blocks` in order of their first keys, from the first that overlaps another, needs an older dictionary
/// or does not meet `outline`.
fn list_unmerged_blocks<'a>(
    blocks: impl Iterator<Item = &'a Block>,
    dictionary_hash: Option<Hash>,
    outline: &OutlineRequirement,
) -> Vec<&'a Block> {
    let mut blocks = blocks.sorted_by_key(|block| &block.summary.first_key).collect_vec();
    let is_unmerged = |&index: &usize| {
        let summary = &blocks[index].summary;
        summary.dictionary_hash.is_some_and(|hash| Some(hash) != dictionary_hash)
            || !outline.is_met_by(summary)
            || blocks.get(index + 1).is_some_and(|next| next.summary.first_key <= summary.last_key)
    };
    let start = (0..blocks.len()).find(is_unmerged).unwrap_or(blocks.len());
    blocks.split_off(start)
}

/// Returns the last key of the next range. That contains one of `unmerged`, and more up to `max_bytes`.
fn choose_range_end<'a>(unmerged: &[&'a Block], max_bytes: u64) -> Option<&'a EntryKey> {
    let mut byte_count = 0;
    let by_last_key = unmerged.iter().map(|block| &block.summary).sorted_by_key(|summary| &summary.last_key);
    let contained = by_last_key.take_while(|summary| {
        let is_first = byte_count == 0;
        byte_count += summary.stripe_size;
        is_first || byte_count <= max_bytes
    });
    contained.last().map(|summary| &summary.last_key)
}

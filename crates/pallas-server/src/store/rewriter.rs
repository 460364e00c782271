//! Removes erased values from one segment, and keeps every stripe that has none (rule E3).
//!
//! If the dictionary has text that only erased values have, the segment gets a second dictionary and its blocks move to
//! that one, in as many steps as the space requires. The blocks with the values move last, so a survey finds work until
//! the old dictionary is gone. An unfinished merge by key range is finished first.

use std::sync::Arc;

use itertools::Itertools;
use pallas_codec::block::{Dictionary, PhraseSet};
use pallas_codec::hash::Hash;
use pallas_server_core::erasure::ErasedValues;
use parking_lot::Mutex;

use super::block::Block;
use super::builder::{BlockContent, BuiltSegment, SegmentBuilder};
use super::dictionary::write_dictionary;
use super::error::Result;
use super::external_value::ExternalValue;
use super::segment::Segment;
use super::shared::SharedState;
use super::stripe::StripeSink;
use super::workers::{Priority, map_in_parallel};

pub(super) struct SegmentRewriter<'a> {
    pub shared: &'a SharedState,
    /// Its only input is `segment`.
    pub builder: &'a SegmentBuilder<'a>,
    pub segment: &'a Segment,
}

impl<'a> SegmentRewriter<'a> {
    /// Replaces at least one block, and more while the new stripes take at most about `max_bytes`.
    pub fn rewrite_segment(&self, max_bytes: u64, sink: StripeSink<'_>) -> Result<(Arc<Segment>, BuiltSegment)> {
        let Self { builder, segment, .. } = *self;
        if segment.list_runs().count() > 1 {
            if builder.needs_single_step(max_bytes) {
                return builder.build_segment(max_bytes, sink);
            }
            let no_values = ErasedValues::new();
            return SegmentBuilder::new(self.shared, builder.view, builder.positions, &no_values)
                .merge_key_range(max_bytes, max_bytes, sink);
        }
        let (affected, unaffected): (Vec<_>, Vec<_>) =
            segment.list_blocks().partition(|block| self.has_erased_values(block));
        let (mut parts, mut dictionary, mut byte_count) = (segment.dictionary_parts.clone(), Arc::default(), 0);
        if let Some(part) = parts.last() {
            let stored = builder.ingester.load_dictionary(builder.files, part.summary.header.dictionary_hash)?;
            dictionary = stored.ok_or_else(|| part.file.report_damage())?;
        }
        let is_outdated =
            |block: &&Block| block.summary.dictionary_hash.is_some_and(|hash| Some(hash) != dictionary.get_hash());
        let mut outdated = unaffected.iter().copied().filter(is_outdated).collect_vec();
        // The newest dictionary may be older than the marker, so the values stay until a step has checked it.
        let is_checked = outdated.is_empty();
        let erased_text =
            if is_checked { self.find_erased_text(&dictionary, &affected)? } else { PhraseSet::default() };
        if !erased_text.is_empty() {
            let Some(encoded) = builder.train_dictionary(builder.estimate_raw_bytes())? else {
                return builder.build_segment(max_bytes, sink);
            };
            let replacement = Dictionary::decode(&encoded)?;
            // The replacement is trained without the erased values, so it has such a phrase only by chance.
            if replacement.find_phrases(&erased_text) != erased_text {
                tracing::info!(positions = ?segment.positions, "replacing a dictionary that has erased text");
                parts.retain(|part| part.summary.header.dictionary_hash != Hash::compute(&encoded));
                parts.extend(write_dictionary(builder.files, &encoded, sink)?);
                (dictionary, outdated, byte_count) = (replacement.into(), unaffected, encoded.len() as u64);
            }
        }
        // A record may span blocks, and loses its newest values first.
        let mut pending = outdated.into_iter().chain(affected.into_iter().rev().filter(|_| is_checked)).peekable();
        let mut selected = Vec::new();
        while let Some(block) =
            pending.next_if(|block| selected.is_empty() || byte_count + block.summary.stripe_size <= max_bytes)
        {
            byte_count += block.summary.stripe_size;
            selected.push(block);
        }
        // A pack stays listed while any block names it, but only its erased chunks make a survey ask for a rewrite.
        for block in segment.list_blocks().filter(|_| is_checked && !builder.outdated_packs.is_empty()) {
            let references = block.read_value_references()?;
            if references.iter().any(|reference| builder.outdated_packs.contains(&reference.stripe_hash))
                && selected.iter().all(|other| other.file.name != block.file.name)
            {
                selected.push(block);
            }
        }
        if let Some(newest) = parts
            .last()
            .map(|part| part.summary.header.dictionary_hash)
            .filter(|_| is_checked && pending.peek().is_none())
        {
            parts.retain(|part| part.summary.header.dictionary_hash == newest);
        }
        let (blocks, values) = self.replace_blocks(&selected, &dictionary, sink)?;
        builder.finish_segment(builder.join_blocks(blocks, parts, values)?)
    }

    fn has_erased_values(&self, block: &Block) -> bool {
        self.builder.erased_values.range(&block.summary.first_key..=&block.summary.last_key).next().is_some()
    }

    /// Returns all blocks and external values of the segment, once `selected` are encoded again.
    fn replace_blocks(
        &self,
        selected: &[&Block],
        dictionary: &Arc<Dictionary>,
        sink: StripeSink<'_>,
    ) -> Result<(Vec<Block>, Vec<ExternalValue>)> {
        let Self { builder: builder @ SegmentBuilder { view, .. }, segment, .. } = *self;
        builder.check_free_space(selected.iter().copied())?;
        let outputs = map_in_parallel(selected.iter().map(Ok), Priority::Background, |block| {
            let entries = block.scan_all().filter_map_ok(|entry| builder.filter_entry(entry)).try_collect()?;
            let mut snapshots = block.read_snapshots(view.count_lost_entries())?;
            snapshots.retain(|snapshot| !view.erasures.is_erased(&snapshot.key, snapshot.position));
            builder.build_block(
                BlockContent { entries, snapshots },
                segment.sum_raw_bytes(),
                dictionary,
                &Default::default(),
                sink,
            )
        })?;
        builder.add_other_blocks(outputs, selected)
    }

    /// Returns the phrases of `dictionary` that an erased value in `affected` has, and no remaining entry.
    fn find_erased_text(&self, dictionary: &Dictionary, affected: &[&'a Block]) -> Result<PhraseSet> {
        let (erasures, mut erased_phrases) = (&self.builder.view.erasures, PhraseSet::default());
        for entry in affected.iter().flat_map(|block| block.scan_all()) {
            let entry = entry?;
            // Binary data has a word of the dictionary only by chance.
            let is_text = || str::from_utf8(&entry.value).is_ok();
            if erasures.is_erased(&entry.key, entry.position) && is_text() {
                erased_phrases.add_text(&entry.value);
            }
        }
        let unmatched = Mutex::new(dictionary.find_phrases(&erased_phrases));
        // Blocks near the erased values are of the same collection, and so the most likely to end the search.
        let first_index = self.segment.list_blocks().position(|block| self.has_erased_values(block)).unwrap_or(0);
        let blocks = self.segment.list_blocks().enumerate().sorted_by_key(|(index, _)| index.abs_diff(first_index));
        let blocks = blocks.take_while(|_| !unmatched.lock().is_empty());
        map_in_parallel(blocks.map(Ok), Priority::Background, |(_, block)| {
            let (mut phrases, mut entries) = (unmatched.lock().clone(), block.scan_all());
            while let Some(entry) = entries.next().filter(|_| !phrases.is_empty()) {
                let entry = erasures.mask_entry(entry?);
                for text in
                    [entry.key.collection.as_bytes(), entry.key.id.as_bytes(), entry.device.as_bytes(), &entry.value]
                {
                    phrases.remove_text(text);
                }
            }
            unmatched.lock().intersect_with(&phrases);
            Ok(())
        })?;
        Ok(unmatched.into_inner())
    }
}

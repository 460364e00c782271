//! Finds the words of a new template that are cheaper as a copy of earlier text. This is not part of the format.

use std::cmp::Reverse;
use std::ops::Range;

use super::Encoder;
use crate::block::text::matching::MIN_MATCH_LENGTH;

/// The slots of the index of a static and of an adaptive section's templates.
const STATIC_SLOT_COUNT: usize = 1 << 16;
const ADAPTIVE_SLOT_COUNT: usize = 1 << 21;
/// Bounds the time of a match that covers earlier ones.
const MAX_BACKWARD_LENGTH: usize = 8 << 10;
/// A copy of fewer words never pays, and one of more always does.
const UNCERTAIN_WORD_COUNTS: Range<usize> = 3..48;
/// The bits of a copy beside its offset: its length, the cells of two runs, and the lost context of the next word.
const COPY_OVERHEAD_BITS: f32 = 20.0;
/// What a word that has occurred before costs without a language model.
const ADAPTIVE_WORD_BITS: f32 = 2.5;

pub struct TextCopy {
    /// Indexes among the template's words.
    pub words: Range<usize>,
    pub is_passage: bool,
    /// In the passages or the section's template text.
    pub source_offset: usize,
}

impl Encoder<'_> {
    /// `offsets` are those of each of `words` and of their end in `template_text`.
    pub(super) fn find_copies(&mut self, words: &[&[u8]], offsets: &[usize]) -> Vec<TextCopy> {
        let is_static = self.dictionary.sections.is_static();
        self.hints.match_index.reserve_slots(if is_static { STATIC_SLOT_COUNT } else { ADAPTIVE_SLOT_COUNT });
        let (mut copies, mut literal_start, mut rejected_end) = (Vec::<TextCopy>::new(), 0, 0);
        for (index, &offset) in offsets.iter().enumerate() {
            let text = &self.template_text[offset..];
            let Some(local_offset) = self.hints.match_index.insert_offset(text, offset) else { break };
            if index < literal_start {
                continue;
            }
            let passage_offset = self.dictionary.passages.find_offset(text);
            let candidates = [(true, passage_offset), (false, Some(local_offset))].into_iter();
            let matches =
                candidates.filter_map(|(is_passage, source)| self.extend_match(offsets, index, is_passage, source?));
            let best = matches.max_by_key(|copy| (copy.words.len(), Reverse(self.get_offset_range(copy))));
            let Some(mut copy) = best.filter(|copy| copy.words.end > rejected_end.max(literal_start)) else { continue };
            // It replaces the earlier copies that it covers, and starts after the others.
            let kept_count = copies.partition_point(|earlier| earlier.words.start < copy.words.start);
            let start = copies[..kept_count].last().map_or(0, |earlier| earlier.words.end).max(copy.words.start);
            copy.source_offset += offsets[start] - offsets[copy.words.start];
            copy.words.start = start;
            if kept_count < copies.len() || self.is_cheaper_as_copy(&words[copy.words.clone()], &copy) {
                literal_start = copy.words.end;
                copies.truncate(kept_count);
                copies.push(copy);
            } else {
                rejected_end = copy.words.end;
            }
        }
        copies
    }

    /// Returns the whole words that match the source, if the word at `index` is at `source_offset`.
    fn extend_match(
        &self,
        offsets: &[usize],
        index: usize,
        is_passage: bool,
        source_offset: usize,
    ) -> Option<TextCopy> {
        let (before, after) = self.template_text.split_at(offsets[index]);
        let source = if is_passage { self.dictionary.passages.get_text() } else { before };
        let (source_before, source_after) = source.split_at_checked(source_offset)?;
        let is_equal = |(left, right): &(&u8, &u8)| left == right;
        let length = Some(after.iter().zip(source_after).take_while(is_equal).count());
        let length = length.filter(|&length| length >= MIN_MATCH_LENGTH)?;
        // A copy within the section must not overlap its source.
        let max_extension = if is_passage { usize::MAX } else { source_after.len() - length }.min(MAX_BACKWARD_LENGTH);
        let preceding = before[offsets[0]..].iter().rev().zip(source_before.iter().rev());
        let extension = preceding.take(max_extension).take_while(is_equal).count();
        let start = offsets.partition_point(|&offset| offset < before.len() - extension);
        let end = offsets.partition_point(|&offset| offset <= before.len() + length) - 1;
        Some(TextCopy { words: start..end, is_passage, source_offset: source_offset - (before.len() - offsets[start]) })
    }

    fn is_cheaper_as_copy(&self, words: &[&[u8]], copy: &TextCopy) -> bool {
        if !UNCERTAIN_WORD_COUNTS.contains(&words.len()) {
            return words.len() >= UNCERTAIN_WORD_COUNTS.end;
        }
        let word_bits =
            self.dictionary.language.estimate_bits(words).unwrap_or(ADAPTIVE_WORD_BITS * words.len() as f32);
        word_bits > (self.get_offset_range(copy) as f32).log2() + COPY_OVERHEAD_BITS
    }

    /// Returns the number of offsets that are as likely as that of `copy`.
    fn get_offset_range(&self, copy: &TextCopy) -> usize {
        match copy.is_passage {
            true => self.dictionary.passages.get_text().len(),
            false => 4 * (self.template_text.len() - copy.source_offset),
        }
    }
}

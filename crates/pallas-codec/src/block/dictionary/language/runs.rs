//! Codes a run of words of one class.

use super::{Class, ContextId, LanguageModel, ROOT_INDEX_BITS, Slot, Word};
use crate::block::entropy::{Coder, RangeDecoder, STATIC_TOTAL_BITS};
use crate::block::text::append_range;

pub struct RunDecoder<'a> {
    vocabulary: &'a [u8],
    class: &'a Class,
    context: ContextId,
}

impl LanguageModel {
    pub fn encode_run(&self, coder: &mut impl Coder, class_index: usize, words: impl Iterator<Item = Word>) {
        let class = &self.classes[class_index];
        let mut context = class.start;
        for word in words {
            for (slot, cumulative_start) in class.trace_word(context, word) {
                coder.code_share(cumulative_start..slot.cumulative_end);
                context = slot.next;
            }
        }
    }

    pub fn start_run(&self, class_index: usize) -> Option<RunDecoder<'_>> {
        let class = self.classes.get(class_index)?;
        Some(RunDecoder { vocabulary: &self.vocabulary, class, context: class.start })
    }
}

impl RunDecoder<'_> {
    /// Appends the next word to `output`. Returns false instead if it is the unknown word.
    #[inline]
    pub fn append_word(&mut self, decoder: &mut RangeDecoder, output: &mut Vec<u8>) -> bool {
        let slot = self.class.decode_slot(decoder, self.context);
        self.context = slot.next;
        append_range(output, self.vocabulary, slot.word.get_range());
        slot.word != Word::UNKNOWN
    }
}

impl Class {
    #[inline]
    fn decode_slot(&self, decoder: &mut RangeDecoder, mut context: ContextId) -> Slot {
        loop {
            let (slots, target) = (&self.slots[context.0 as usize..], decoder.peek_share());
            let first_candidate = match context {
                ContextId::ROOT => self.root_index[target as usize >> (STATIC_TOTAL_BITS - ROOT_INDEX_BITS)] as usize,
                _ => 0,
            };
            let index = first_candidate
                + slots[first_candidate..].iter().take_while(|slot| slot.cumulative_end <= target).count();
            let cumulative_start = index.checked_sub(1).map_or(0, |previous| slots[previous].cumulative_end);
            decoder.code_share(cumulative_start..slots[index].cumulative_end);
            if index > 0 {
                return slots[index];
            }
            context = slots[index].next;
        }
    }
}
